// What the two directions of `tgfs cp` share: their threads, and the progress bar.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>

#include "base/common/error.h"
#include "base/common/time.h"
#include "tgfs/command/progress_line.h"

namespace tgfs::tools {

// Thread-safe. It shows nothing unless standard error is a terminal.
class CopyProgress {
 public:
  explicit CopyProgress(uint64_t total_bytes = 0) : total_bytes_(total_bytes) {}

  void add_total_bytes(uint64_t size);
  void add_copied_bytes(uint64_t size);
  // Erases the bar, and runs `print` while no other thread can draw it.
  void print_above(const std::function<void()>& print);

 private:
  std::mutex mutex_;
  ProgressLine line_;
  uint64_t total_bytes_;
  uint64_t copied_bytes_ = 0;
  const TimePoint start_time_ = Clock::now();
  TimePoint next_time_ = start_time_;  // Of an update.
};

// Runs `task` for each index below `task_count`, on at most `thread_count` threads, whose own index is its
// second argument. No task starts after one has failed. Returns that error.
Status run_tasks(size_t task_count, size_t thread_count, const std::function<Status(size_t, size_t)>& task);

}  // namespace tgfs::tools
