// Whether a process is stopped, apart from the ptrace stops of any session's reads. Thread-safe.
//
// A read shows a running thread in the state `t`. It also wakes a stopped or sleeping thread twice, which is
// then in the state `R` until it gets a CPU. So tracers report here, and whatever reports a state or depends
// on one asks here, not /proc.
#pragma once

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

bool is_stop_signal(int number);
// Whether the process is stopped, with a thread at the return of a call that has sent or may have unblocked a
// stop signal.
bool has_stopped_itself(const Process& process);
// Whether a group stop has begun. A thread joins it only after its system call.
bool has_stopped_thread(const Process& process);
// Whether the process has a signal that no thread has taken yet, or `default_value` if that is unreadable.
bool has_pending_signal(const Process& process, int number, bool default_value = false);

// Whether the thread `tracer_id` exists and is not the tracer of any session.
bool is_debugger(pid_t tracer_id);

// The parent thread of a tracer calls these before its start and after its exit, which SIGKILL may have
// caused.
void register_tracer(pid_t thread_id);
void unregister_tracer(pid_t thread_id);
// Calls PTRACE_SEIZE, and returns 0 or its errno. `is_sleeping`: the caller will interrupt a sleep of the
// thread.
int seize_thread(pid_t thread_id, bool is_sleeping);
// The tracer calls this for each stop of a thread that it has seized, before it detaches. Leaves a wake-up
// mark on a thread that was stopped or sleeping.
void record_trace_stop(const Process& process, pid_t thread_id, bool is_group_stop);
// How often reads have stopped the thread during a sleep. Restarts at 0 after 10 minutes without a read.
uint64_t count_interrupted_sleeps(pid_t thread_id);

// As read_thread_status, with the state that the thread would have without reads: `t` is a debugger's stop.
// Waits for a thread that a read may have woken, and returns EBUSY if a stopped one gets no CPU to show
// whether it still is.
Result<ThreadStatus> read_untraced_status(const Process& process, pid_t thread_id);

enum class StopState : uint8_t {
  kRunning,
  kStopping,  // A stop is under way, but a thread has not joined it, for example in an uninterruptible sleep.
  kStopped,   // A signal has stopped every thread.
  kDebugged,  // No thread runs, and a debugger decides when that ends.
};

Result<StopState> read_stop_state(const Process& process);

// Whether a call above has found the main thread outside a group stop after `time`, at which it was in one.
bool was_resumed_since(const Process& process, TimePoint time);

}  // namespace tgfs::process
