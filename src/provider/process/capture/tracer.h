// A brief ptrace stop of a thread.
#pragma once

#include <memory>

#include "provider/arch/user_registers.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/user_mode_timer.h"

namespace tgfs::process {

struct StopRequest {
  ProcessPointer process;
  pid_t thread_id = 0;
  // A timer stops a running thread with `signal_number`. Any other thread gets a PTRACE_INTERRUPT, if it is
  // still in `expected_context`. Should it wake just after that check, the timer stops it before it gets far.
  std::unique_ptr<UserModeTimer> timer;
  int signal_number = 0;
  std::optional<BlockedContext> expected_context;  // Empty for a running thread.
  bool needs_vector_registers = false;
  Duration max_pause{};
  bool outlasts_short_sleeps = false;  // The timer stays armed until the thread sleeps for longer.
};

struct StopResult {
  int error_code = 0;  // Of PTRACE_SEIZE. EINTR if it has waited too long for an execve of the process.
  arch::UserRegisters registers{};
  std::optional<arch::VectorRegisters> vector_registers;
  bool was_in_user_mode = false;  // The timer has stopped the thread.
};

class Tracee;
class TraceRound;

// No call waits. A helper process is the tracer, so no thread stays stopped if its inspection blocks or this
// process is paused. The kernel resumes it if this process is killed.
//
// The stops that one thread creates share a tracer, which starts at the first `poll_state` of any of them.
class ThreadStop {
 public:
  // kEnded means that the thread has no tracer. It follows kWaiting if the thread has slept, exited or
  // changed in another way, or if the kernel has refused.
  enum class State : uint8_t { kWaiting, kStopped, kEnding, kEnded };

  explicit ThreadStop(StopRequest request);
  ThreadStop(const ThreadStop&) = delete;
  // Lets the thread run, together with the others of its tracer. A thread that resumed earlier would take the
  // caller's CPU for a time slice.
  ~ThreadStop();

  // A change to kStopped or kEnded ends the polling rounds, or happens by `get_next_poll_time`.
  State poll_state();
  TimePoint get_next_poll_time() const;
  // Requires another state than kWaiting.
  StopResult& get_result();
  // Lets the thread run.
  void release();

 private:
  std::shared_ptr<TraceRound> round_;
  Tracee& tracee_;
};

}  // namespace tgfs::process
