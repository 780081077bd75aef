// The stacks of a process's threads, as the IDs of their distinct frames.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>

#include "base/common/memory_budget.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {

class StackSet {
 public:
  // Returns ENOMEM beyond the process's budget.
  Status add_stack(size_t thread_index, unwind::Stack stack);

  // Whether `format_text` is cheap enough for the event loop.
  bool is_small() const { return frame_count_ <= kMaxSmallFrameCount; }
  // Names each distinct frame once. Equal sets share their text.
  Result<Bytes> format_text(symbols::FrameStyle style, bool has_thread_headers, bool has_function_ids,
                            QueryContext& queries) const;
  // Ends the reservation, and returns its size.
  uint64_t release_memory();

 private:
  static constexpr size_t kMaxSmallFrameCount = 1024;

  using FrameId = uint32_t;                  // An index of `frames_`.
  using FrameKey = std::array<uint64_t, 4>;  // With its file's version, determines the frame's text.

  // Covers all that determines the text, including the versions of the files as far as they are known.
  Digest compute_text_key(uint64_t format) const;

  std::vector<unwind::Frame> frames_;
  absl::flat_hash_map<FrameKey, FrameId> frame_ids_;
  std::map<size_t, std::vector<FrameId>> stacks_;  // By the index of the thread.
  size_t frame_count_ = 0;
  Digest digest_;  // Independent of the order in which the stacks were added.
  MemoryReservation memory_{get_process_budget()};
};

// Keeps a set in the free part of the process's budget, until a reservation needs the memory. Thread-safe.
class CachedStackSet final : private EvictableMemory {
 public:
  // Takes over the memory of `stacks`.
  explicit CachedStackSet(const std::shared_ptr<StackSet>& stacks);
  CachedStackSet(const CachedStackSet&) = delete;
  CachedStackSet& operator=(const CachedStackSet&) = delete;
  ~CachedStackSet() override;

  // Returns null after the eviction.
  std::shared_ptr<const StackSet> get_stacks();

 private:
  void evict_older_half() override;

  std::mutex mutex_;
  std::shared_ptr<const StackSet> stacks_;
  uint64_t byte_count_ = 0;
};

}  // namespace tgfs::process
