// Undoes the effect of a ptrace stop on the system call that it has interrupted.
//
// A stop wakes a thread as a signal does. The kernel then restarts most calls, but some fail with EINTR, and
// a transfer returns a short count. Everything here is for the thread's tracer, takes no mutex and allocates
// no memory.
#pragma once

#include "provider/arch/user_registers.h"
#include "provider/process/capture/call_timeout.h"

namespace tgfs::process {

struct TransferType;

// A transfer whose remainder the thread is moving under its tracer. The remainder uses the same system call,
// descriptor and buffers, so it blocks, fails and passes a seccomp filter as the whole would.
//
// Until the end the thread has other registers than the program expects, so its tracer must not exit.
//
// Or a call with a timeout that an ignored signal has interrupted. Each restart has the whole timeout again,
// so the tracer ends the call at the deadline of the first. Its arguments are unchanged.
class CallCompletion {
 public:
  // For a thread that has stopped with `registers`, outside a group stop. `signal_number` is that of a
  // signal-delivery stop, or 0. Returns nothing if the tracer may detach, and otherwise resumes the thread.
  static std::optional<CallCompletion> repair_call(pid_t pid, pid_t thread_id,
                                                   const arch::UserRegisters& registers, int signal_number);

  // For each later stop, with its `si_status`. Returns nothing after resuming the thread, or the signal to
  // detach with, which may be 0. A signal with an effect ends the call with the count so far.
  std::optional<int> handle_stop(int stop_status);
  // Ends a transfer with the count so far, or leaves a restarted call to the kernel, at one of the next
  // stops.
  void cancel();
  // Interrupts a restarted call whose deadline has passed.
  void check_deadline(TimePoint now);
  // When `check_deadline` is next due, or kNever.
  TimePoint get_deadline() const { return deadline_; }

 private:
  enum class Phase : uint8_t { kBeforeCall, kInCall, kBeforeErrorSignal };

  CallCompletion(pid_t pid, pid_t thread_id, const arch::UserRegisters& registers,
                 const arch::FinishedCall& call, const TransferType* type)
      : pid_(pid), thread_id_(thread_id), registers_(registers), call_(call), type_(type) {}

  // Both return false if nothing remains, or the thread's memory is inaccessible.
  bool start_remainder();
  bool select_remaining_segments(arch::SystemCall& remainder);
  std::optional<int> handle_return(int64_t result);
  std::optional<int> handle_timed_return(const arch::UserRegisters& registers, int64_t result);
  std::nullopt_t resume_thread(Phase phase);

  pid_t pid_;
  pid_t thread_id_;
  arch::UserRegisters registers_;
  arch::FinishedCall call_;   // Its result is the count so far.
  const TransferType* type_;  // Null for a restarted call.
  Phase phase_ = Phase::kBeforeCall;
  uint64_t requested_count_ = 0;  // Of the current remainder.
  int error_signal_ = 0;
  bool is_canceled_ = false;
  TimePoint deadline_ = kNever;
  int64_t timeout_result_ = 0;
  bool is_expired_ = false;
};

}  // namespace tgfs::process
