// Reuses the stack of a thread that has not run since its capture.
#pragma once

#include "provider/process/capture/stack_set.h"
#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {

// Serves one read of a process. Not thread-safe.
class SleepingThreads {
 public:
  SleepingThreads(CaptureTarget& target, InterpreterView view) : target_(target), view_(view) {}

  // Adds the cached stacks of `threads` to `stacks`, and returns the other threads. Does not block.
  std::vector<IndexedThread> add_cached_stacks(std::span<const IndexedThread> threads, StackSet& stacks);
  // Adds the stack of one of those other threads to `stacks`. `is_final` is false if a later capture of the
  // same sleep could give a better one.
  Status add_captured_stack(CapturedThread& thread, bool is_final, StackSet& stacks);
  // Keeps the final stacks of the threads that were asleep for later reads.
  void store_stacks();

 private:
  struct Capture {
    std::shared_ptr<ThreadRecord> record;
    SchedulerCounters counters;  // From before the capture. Zero if the thread was running at the last one.
    std::optional<Digest> final_stack;
  };
  struct DistinctStack {
    std::shared_ptr<ThreadStack> captured;
    std::shared_ptr<CachedStack> cache;
  };

  CaptureTarget& target_;
  const InterpreterView view_;
  std::map<pid_t, Capture> captures_;
  std::map<Digest, DistinctStack> distinct_stacks_;
};

}  // namespace tgfs::process
