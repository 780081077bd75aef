// A copy of a thread's stack, which stays valid after the thread has resumed.
#pragma once

#include <map>

#include "base/common/memory_budget.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/capture/user_mode_timer.h"

namespace tgfs::process {

// A read outside the copy is a miss. It is served from the live process, so that one unwinding finds the
// pages that the next copy must include.
class StackCopy : public unwind::Memory {
 public:
  static constexpr size_t kRangeBytes = size_t{64} << 10;

  // A miss copies up to `miss_size` bytes.
  explicit StackCopy(RemoteMemory& source, size_t miss_size = kRangeBytes)
      : source_(&source), miss_size_(miss_size) {}

  // Copies the top of the stack, and again every range that it held before. The thread must not run
  // meanwhile. A plausible `expected_end` saves the search for the end of the top.
  void copy_stack(uint64_t stack_pointer, uint64_t expected_end = 0);
  void copy_sample(StackSample sample);
  // Whether the process's memory still equals the copy.
  bool is_unchanged() const;
  size_t count_bytes() const { return byte_count_; }
  // Whether its size makes a miss fail.
  bool is_full() const;
  // ENOMEM if the process's budget has refused a part of the copy.
  const Status& get_status() const { return status_; }

  // These describe the reads since the copy was made.
  bool has_missed() const { return has_missed_; }
  // A sample lacks the red zone below the stack pointer. A read there fails, and is no miss.
  bool has_missed_red_zone() const { return has_missed_red_zone_; }
  uint64_t get_read_end() const { return read_end_; }

  // Makes a miss fail.
  void freeze() { is_frozen_ = true; }

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;

 private:
  void clear_ranges();
  bool reserve_bytes(size_t size);
  // Returns the bytes from `address` to the end of its range.
  std::string_view find_bytes(uint64_t address) const;
  std::string read_range(uint64_t address, size_t size, PageAccess access = PageAccess::kGuarded) const;
  // Adds resident pages from `address` on, up to the next range.
  void add_resident_range(uint64_t address, size_t max_size = kRangeBytes);
  void add_range(uint64_t address, size_t size, PageAccess access = PageAccess::kGuarded);
  std::string_view serve_miss(uint64_t address, size_t size);

  RemoteMemory* source_;
  size_t miss_size_;
  MemoryReservation memory_{get_process_budget()};
  Status status_;
  std::map<uint64_t, std::string> ranges_;  // By start. Disjoint, and not empty.
  size_t byte_count_ = 0;
  uint64_t sample_address_ = 0;  // 0 unless the copy is a sample.
  uint64_t read_end_ = 0;
  bool has_missed_ = false;
  bool has_missed_red_zone_ = false;
  bool is_frozen_ = false;
};

}  // namespace tgfs::process
