// Whether a process is stopped, apart from the ptrace stops of any session's reads. Thread-safe.
//
// A read shows a running thread in the state `t`. It also wakes a stopped thread twice, which is
// then in the state `R` until it gets a CPU. So tracers report here, and whatever reports a state or depends
// on one asks here, not /proc.
#pragma once

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

// Whether the thread `tracer_id` exists and is not the tracer of any session.
bool is_debugger(pid_t tracer_id);

struct TraceRecord;

// What one tracer reports about a thread. The tracer's parent thread creates it before the tracer's start,
// and destroys it after its exit, which SIGKILL may have caused. The methods are for the tracer, and take no
// mutex.
class TraceReport {
 public:
  TraceReport(ProcessPointer process, pid_t thread_id);
  TraceReport(const TraceReport&) = delete;
  ~TraceReport();

  // Calls PTRACE_SEIZE, and returns 0 or its errno.
  int seize_thread();
  // For the first stop of the seized thread. Leaves a wake-up mark on a thread that was stopped.
  void record_stop(bool is_group_stop);

 private:
  const ProcessPointer process_;
  const pid_t thread_id_;
  const std::shared_ptr<TraceRecord> record_;
  std::atomic<bool> is_seizing_ = false;
  std::atomic<bool> may_have_mark_ = false;
};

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

// What a node server does to a process. kResuming precedes the signal, which the process may not outlive.
enum class StopChange : uint8_t { kStopped, kResuming, kResumed };

Result<StopState> read_stop_state(const Process& process);

}  // namespace tgfs::process
