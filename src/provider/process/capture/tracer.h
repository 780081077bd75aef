// A brief ptrace stop of a thread, which leaves no system call interrupted.
#pragma once

#include <memory>

#include "provider/arch/user_registers.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/user_mode_timer.h"

namespace tgfs::process {

// A sleeping thread is not woken: the stop ends without a result, unless the thread runs within `max_sleep`.
struct StopRequest {
  ProcessPointer process;
  pid_t thread_id = 0;
  // Stops the thread with `signal_number`, outside any system call. Without it, a PTRACE_INTERRUPT does.
  std::unique_ptr<UserModeTimer> timer;
  int signal_number = 0;
  // Linux queues even an ignored signal for a traced thread, and during the stop wakes another thread for it.
  // These threads of the process are seized too, but not stopped, so that their calls can be completed.
  std::vector<pid_t> bystander_ids;
  bool needs_vector_registers = false;
  Duration max_pause{};
  Duration max_sleep{};
  // Without a timer, wakes a thread whose call is SleepingCall::Kind::kRestartable. No request wakes another.
  bool interrupts_sleep = false;
};

struct StopResult {
  int error_code = 0;  // Of PTRACE_SEIZE. EINTR if it has waited too long for an execve of the process.
  arch::UserRegisters registers{};
  std::optional<arch::VectorRegisters> vector_registers;
  std::optional<arch::FloatingPointState> floating_point_state;
  bool is_group_stop = false;                  // A signal had already stopped the thread.
  std::unique_ptr<UserModeTimer> fired_timer;  // The request's, if its signal has stopped the thread.
};

class Tracee;
class TraceRound;

// No call waits. A helper process is the tracer, and takes no lock of this process. So no thread stays
// stopped if its inspection blocks, or this process is paused or killed. The tracer stays until it has
// completed each call that it has interrupted, which may be long after this object and this process.
//
// The stops that one thread creates share a tracer, which starts at the first `poll_state` of any of them.
class ThreadStop {
 public:
  // kEnded means that the thread has no tracer, or only one that completes calls. It follows kWaiting if the
  // thread has slept, exited or changed in another way, or if the kernel has refused.
  enum class State : uint8_t { kWaiting, kStopped, kEnding, kEnded };

  explicit ThreadStop(StopRequest request);
  ThreadStop(const ThreadStop&) = delete;
  // Lets the thread run within a millisecond, together with the others of its tracer. A thread that resumed
  // earlier would take the CPU from the caller's reply for a time slice.
  ~ThreadStop();

  // A change to kStopped or kEnded ends the polling rounds, or happens by `get_next_poll_time`.
  State poll_state();
  TimePoint get_next_poll_time() const;
  // Requires another state than kWaiting.
  StopResult& get_result();
  // Lets the thread run.
  void release();

 private:
  const bool has_timer_;
  std::shared_ptr<TraceRound> round_;
  Tracee& tracee_;
};

}  // namespace tgfs::process
