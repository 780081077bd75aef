// Consistent snapshots of a thread, taken without changing what the thread does.
#pragma once

#include <functional>

#include "base/common/step_task.h"
#include "provider/process/capture/stack_copy.h"
#include "provider/process/capture/target.h"
#include "provider/process/capture/tracer.h"

namespace tgfs::process {

// All registers of a stopped thread.
struct StoppedRegisters {
  arch::UserRegisters general;
  std::optional<arch::FloatingPointState> floating_point_state;
};

// A thread at one instant.
struct ThreadSnapshot {
  pid_t thread_id = 0;
  unwind::Registers registers;                    // Only those of `blocked_context` for a sleeping thread.
  std::optional<uint64_t> thread_pointer;         // Known only if the thread was stopped.
  std::optional<BlockedContext> blocked_context;  // Empty if the thread was running.
  // These two only with CaptureOptions::keeps_registers, if the thread was stopped.
  std::vector<uint64_t> vector_registers;
  std::shared_ptr<const StoppedRegisters> stopped_registers;
};

// Copies further state of a thread from the process's memory. Runs on the caller's thread while the target
// thread is stopped or asleep, so it must be brief; the other threads may keep running. It may run several
// times for one thread: the last run is the one that is consistent with the returned stack.
using SnapshotHook = std::function<void(const ThreadSnapshot&)>;

struct CaptureOptions {
  std::optional<pid_t> thread_id;  // Captures only this thread, whatever the selection.
  bool keeps_registers = false;    // Those of each frame, and the vector registers.
  // Stops a running thread, instead of taking a sample. Implied by a hook, and by `keeps_registers`.
  bool needs_stop = false;
  // Allows a sample despite both, and gets its stack instead of a call of the hook.
  StackCopy* sample_copy = nullptr;
  // Traces a thread that a signal has stopped, for its registers. Implied by `keeps_registers`.
  bool traces_stopped_thread = false;
  // Waits briefly for a thread that sleeps outside a transfer to run, and stops it then. Such a stop shares
  // no tracer.
  bool awaits_wakeup = false;
  bool interrupts_sleep = false;      // Stops a sleeping thread if its call is proven to restart.
  bool avoids_timer = false;          // For a thread that runs only briefly. Implied by `awaits_wakeup`.
  bool has_concurrent_stops = false;  // Other tracers need the process's other threads meanwhile.
  bool forbids_stop = false;          // Fails with ECANCELED instead.
  bool defers_release = false;        // Stopped threads may resume just after the capture has finished.
  TimePoint deadline = kNever;
};

// Has three sources: the memory of a sleeping thread, a sample from a UserModeTimer, and a ptrace stop.
class SnapshotTaker {
 public:
  SnapshotTaker(CaptureTarget& target, pid_t thread_id, const CaptureOptions& initial_options,
                StackCopy* stack = nullptr, const SnapshotHook* hook = nullptr)
      : options(initial_options),
        record(target.get_thread_record(thread_id)),
        process_(*target.process),
        thread_id_(thread_id),
        stack_(stack),
        hook_(hook) {}

  // A step never waits for the thread, but can block on its process's memory.
  StepTask<Status> take_snapshot();
  // Resumes a thread that a snapshot has stopped, as does the destructor. Finishes once it has no tracer.
  NextStep advance_release();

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
  Result<bool> request_stop(bool has_slept, bool uses_timer);
  Result<bool> start_stop(int signal_number);
  Result<bool> copy_stopped_thread();
  bool copy_sample();

  // Whether the options call for a stop of the thread, which sleeps in `context`.
  bool plan_stop_of_sleeper(const BlockedContext& context);
  // Whether the thread keeps using CPU time without a sample or a stop by its timer.
  bool stays_in_kernel();
  // False if the running thread is probably in a call that the tracer may be unable to complete.
  bool may_interrupt();
  // Whether the thread's signal mask was read often enough, with a run of the thread between any two reads.
  bool has_observed_signal_mask();
  bool request_sample();
  void copy_thread_memory();

  const Process& process_;
  const pid_t thread_id_;
  StackCopy* const stack_;
  const SnapshotHook* const hook_;
  const TimePoint creation_time_ = Clock::now();
  TimePoint start_time_;  // Of the first attempt at this snapshot.
  TimePoint retry_time_;
  std::optional<Duration> first_cpu_time_;  // Of stays_in_kernel.
  bool has_bystanders_ = false;             // Of `stop_`.
  bool has_restartable_call_ = false;       // In this attempt, with `interrupts_sleep`.
  std::unique_ptr<UserModeTimer> timer_;
  std::unique_ptr<UserModeTimer> mask_timer_;  // Sends no signal.
  uint64_t mask_progress_ = 0;                 // Of that timer, at the last observation.
  std::optional<ThreadStop> stop_;
};

}  // namespace tgfs::process
