// The choice of how to bring a running thread to a ptrace stop without ending a system call.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/user_mode_timer.h"

namespace tgfs::process {

// With a timer, the stop is the delivery of `signal_number`. Without one, it is a PTRACE_INTERRUPT, which is
// sent only if the thread is still in `expected_context`.
struct StopTrigger {
  std::shared_ptr<UserModeTimer> timer;
  int signal_number = 0;
  std::optional<BlockedContext> expected_context;  // Empty for a running thread.
};

// Remembers the timers and the context switches of recently read threads. Thread-safe.
class StopTriggerCache {
 public:
  // Returns nothing if the thread has no timer and has slept recently, so that it may be in a call that is
  // about to sleep again. If it keeps computing during the retries of one read, it is interrupted
  // nevertheless.
  std::optional<StopTrigger> choose_trigger(const Process& process, pid_t thread_id,
                                            const ThreadStatus& status, bool is_retry);
  // Records the outcome of a trigger from `choose_trigger`.
  void record_outcome(const Process& process, pid_t thread_id, bool has_stopped);
  // Records that the thread sleeps in rt_sigtimedwait, after which it gets no timer. The call unblocks its
  // signals until the woken thread runs, so SigBlk would offer a signal that the next call accepts.
  void record_signal_wait(const Process& process, pid_t thread_id);

 private:
  struct ThreadRecord {
    TimePoint use_time;
    std::optional<std::shared_ptr<UserModeTimer>> timer;  // Null if the kernel has refused.
    bool uses_signal_wait = false;
    uint64_t sleep_count = 0;
    std::optional<Duration> sleep_count_cpu_time;  // The thread's CPU time when that count was first seen.
    std::optional<Duration> first_attempt_cpu_time;
  };

  ThreadRecord& find_record(const Process& process, pid_t thread_id);  // Requires `mutex_`.
  std::shared_ptr<UserModeTimer> find_timer(const Process& process, pid_t thread_id);

  std::mutex mutex_;
  std::map<std::pair<uint64_t, pid_t>, ThreadRecord> records_;
};

}  // namespace tgfs::process
