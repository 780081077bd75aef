// Consistent snapshots of a thread, taken without changing what the thread does.
#pragma once

#include <functional>

#include "base/common/step_task.h"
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

struct CaptureOptions {
  // Captures only this thread, whatever the selection. Implies `needs_all_registers`.
  std::optional<pid_t> thread_id;
  bool keeps_registers = false;  // Those of each frame, and the vector registers.
  // Stops a running thread, instead of taking a sample. Implied by a hook, and by the options for registers.
  bool needs_stop = false;
  // Also stops a thread that sleeps in a call which the kernel resumes exactly.
  bool needs_all_registers = false;
  bool forbids_stop = false;           // Fails with ECANCELED instead.
  bool defers_release = false;         // Stopped threads may resume just after the capture has finished.
  bool outlasts_short_sleeps = false;  // See StopRequest. Such a stop shares no tracer.
  TimePoint deadline = kNever;
};

// Has three sources: the memory of a sleeping thread, a sample from a UserModeTimer, and a ptrace stop.
class SnapshotTaker {
 public:
  SnapshotTaker(CaptureTarget& target, pid_t thread_id, const CaptureOptions& initial_options,
                StackCopy* stack = nullptr, const SnapshotHook* hook = nullptr)
      : options(initial_options),
        record(target.get_thread_record(thread_id)),
        target_(target),
        process_(*target.process),
        thread_id_(thread_id),
        stack_(stack),
        hook_(hook) {}

  // A step never waits for the thread, but can block on its process's memory.
  StepTask<Status> take_snapshot();
  // Resumes a thread that a snapshot has stopped, as does the destructor. Finishes once it has no tracer.
  NextStep advance_release();

  // Whether `needs_all_registers` would give more registers than the last snapshot has.
  bool can_get_all_registers() const;
  // Whether the thread has not run since the last snapshot.
  bool is_still_paused();
  bool is_sample() const { return !user_registers && !snapshot.blocked_context; }

  CaptureOptions options;  // May change between snapshots.
  const std::shared_ptr<ThreadRecord> record;

  // Of the last snapshot.
  ThreadSnapshot snapshot;
  std::optional<arch::UserRegisters> user_registers;  // Empty if the thread was not stopped.
  ThreadStatus thread{.state = 'R'};                  // From before it. Possibly only the state.
  TimePoint attempt_time;                             // Precedes it.

 private:
  // These return whether the snapshot is complete.
  Result<bool> start_attempt();
  bool copy_sleeping_thread(Duration polling_time);
  Result<bool> request_stop(bool has_slept);
  Result<bool> start_stop(int signal_number);
  Result<bool> copy_stopped_thread();
  bool copy_sample();

  // Returns nothing if the sleeping thread must be observed for longer.
  std::optional<bool> should_stop_sleeping_thread(bool has_slept);
  // As TransferHistory::update_interrupt_time, for any thread of the process.
  TimePoint update_interrupt_time(pid_t thread_id, const ThreadStatus& status);
  // Returns the time from which the exit of a child during a stop is not expected to end a system call.
  TimePoint find_child_safe_time();
  // Whether the thread's signal mask was read often enough, with a run of the thread between any two reads.
  bool has_observed_signal_mask();
  bool request_sample();
  void copy_thread_memory();

  CaptureTarget& target_;
  const Process& process_;
  const pid_t thread_id_;
  StackCopy* const stack_;
  const SnapshotHook* const hook_;
  const TimePoint creation_time_ = Clock::now();
  TimePoint start_time_;  // Of the first attempt at this snapshot.
  TimePoint retry_time_;
  bool was_running_ = false;
  bool may_be_in_transfer_ = false;  // That has prevented an interrupt.
  bool expects_child_exit_ = false;  // That has prevented a stop.
  std::unique_ptr<UserModeTimer> timer_;
  std::unique_ptr<UserModeTimer> mask_timer_;  // Sends no signal. Fires once the thread has run.
  std::optional<ThreadStop> stop_;
};

}  // namespace tgfs::process
