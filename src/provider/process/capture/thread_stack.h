// The captured stack of one thread, as the IDs of its distinct frames.
#pragma once

#include <mutex>

#include "base/common/digest.h"
#include "base/common/memory_budget.h"
#include "provider/unwind/stack.h"

namespace tgfs::process {

class ThreadStack {
 public:
  using FrameId = uint32_t;  // An index of `get_distinct_frames()`.

  // Returns ENOMEM beyond the process's budget.
  static Result<std::shared_ptr<ThreadStack>> create(unwind::Stack stack);

  const std::vector<unwind::Frame>& get_distinct_frames() const { return frames_; }
  // Outermost first.
  const std::vector<FrameId>& get_frame_ids() const { return frame_ids_; }
  // With the versions of the files, determines the text.
  const Digest& get_digest() const { return digest_; }
  // Changes with the version of any of its files.
  uint64_t combine_file_versions() const;
  // Ends the reservation, and returns its size.
  uint64_t release_memory();

 private:
  std::vector<unwind::Frame> frames_;
  std::vector<FrameId> frame_ids_;
  Digest digest_;
  MemoryReservation memory_{get_process_budget()};
};

using ThreadStackPointer = std::shared_ptr<const ThreadStack>;

// Keeps a stack in the free part of the process's budget, until a reservation needs the memory. Thread-safe.
class CachedStack final : private EvictableMemory {
 public:
  // Takes over the memory of `stack`.
  explicit CachedStack(const std::shared_ptr<ThreadStack>& stack);
  CachedStack(const CachedStack&) = delete;
  CachedStack& operator=(const CachedStack&) = delete;
  ~CachedStack() override;

  // Returns null after the eviction.
  ThreadStackPointer get_stack();

 private:
  void evict_older_half() override;

  std::mutex mutex_;
  ThreadStackPointer stack_;
  uint64_t byte_count_ = 0;
};

Digest compute_array_digest(const auto& elements) {
  return compute_digest({reinterpret_cast<const char*>(elements.data()), std::span(elements).size_bytes()});
}

}  // namespace tgfs::process
