// Consistent snapshots of a thread, taken without changing what the thread does.
#pragma once

#include <functional>

#include "base/common/polling_round.h"
#include "provider/process/capture/stack_copy.h"
#include "provider/process/capture/target.h"
#include "provider/process/capture/tracer.h"

namespace tgfs::process {

// A thread at one instant.
struct ThreadSnapshot {
  pid_t thread_id = 0;
  unwind::Registers registers;  // Only those of `blocked_context` for a sleeping thread that was not stopped.
  std::optional<uint64_t> thread_pointer;         // Known only if the thread was stopped.
  std::optional<BlockedContext> blocked_context;  // Empty if the thread was running.
  std::vector<uint64_t> vector_registers;         // Only with CaptureOptions::keeps_registers, if stopped.
};

// Copies further state of a thread from the process's memory. Runs on the caller's thread while the target
// thread is stopped or asleep, so it must be brief; the other threads may keep running. It may run several
// times for one thread: the last run is the one that is consistent with the returned stack.
using SnapshotHook = std::function<void(const ThreadSnapshot&)>;

struct SnapshotOptions {
  StackCopy* stack = nullptr;  // Null if only the registers are needed.
  const SnapshotHook* hook = nullptr;
  // Stops a running thread, instead of taking a sample. Implied by a hook.
  bool needs_stop = false;
  // Also stops a sleeping thread, if that does not change its system call.
  bool needs_all_registers = false;
  bool needs_vector_registers = false;
  bool forbids_stop = false;
};

// Has three sources: the memory of a sleeping thread, a sample from a UserModeTimer, and a ptrace stop.
class SnapshotTask {
 public:
  SnapshotTask(CaptureTarget& target, pid_t thread_id, const SnapshotOptions& initial_options,
               TimePoint deadline);

  // Never waits for the thread, but can block on its process's memory. The step after a snapshot starts
  // another.
  NextStep advance();
  // Resumes a thread that a snapshot has stopped, as does the destructor. Finishes once it has no tracer.
  NextStep advance_release();

  // Whether `needs_all_registers` would give more registers than the last snapshot has.
  bool can_get_all_registers() const;
  // Whether the thread has not run since the last snapshot.
  bool is_still_paused();
  // Precedes the last snapshot.
  TimePoint get_attempt_time() const { return attempt_time_; }
  const Process& get_process() const { return *process_; }
  bool is_sample() const { return !user_registers && !snapshot.blocked_context; }
  ThreadRecord& get_record() const { return *record_; }

  SnapshotOptions options;  // May change between snapshots.

  // The results.
  Status status;
  ThreadSnapshot snapshot;
  std::optional<arch::UserRegisters> user_registers;  // Empty if the thread was not stopped.
  char state = 0;                                     // The thread's letter in `ps`.
  int sampled_cpu = 0;

 private:
  bool needs_stop() const;
  NextStep start_attempt();
  std::optional<TimePoint> request_sample();
  NextStep poll_sample();
  NextStep copy_sleeping_thread(const ThreadStatus& thread, const BlockedContext& context,
                                Duration polling_time);
  NextStep request_stop(const ThreadStatus& thread, const std::optional<BlockedContext>& context);
  NextStep start_stop(StopRequest request);
  NextStep poll_stop();
  void copy_thread_memory();
  Result<std::unique_ptr<UserModeTimer>> take_timer();
  void return_timer(std::unique_ptr<UserModeTimer> timer);
  TimePoint get_attempt_deadline() const;
  NextStep finish(Status result);
  NextStep refuse(const Error& error);
  NextStep retry(Duration min_delay = {});

  const ProcessPointer& process_;
  const pid_t thread_id_;
  const std::shared_ptr<ThreadRecord> record_;
  TimePoint deadline_;

  TimePoint start_time_ = kNever;               // Of the first attempt at this snapshot.
  TimePoint attempt_time_;                      // The start of the present attempt, or of the next.
  TimePoint check_time_;                        // When to check that a thread with an armed timer still runs.
  std::unique_ptr<UserModeTimer> armed_timer_;  // For a sample.
  std::optional<ThreadStop> stop_;
  bool was_inspected_ = false;    // In `stop_`.
  ThreadStatus sleeping_status_;  // From before the last copy of a sleeping thread.

  // Of the earlier attempts.
  size_t refusal_count_ = 0;
  bool has_slept_ = false;
  bool was_running_ = false;
  std::optional<uint64_t> sleep_count_;
};

}  // namespace tgfs::process
