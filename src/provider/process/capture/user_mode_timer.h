// A one-shot timer that fires only while a thread runs its own code.
//
// PTRACE_INTERRUPT ends a system call that is in progress, and /proc does not show whether a running thread
// is in one. The kernel's CPU clock event with `exclude_kernel` fires only in user mode. In that interrupt
// the kernel copies the thread's registers and stack, and can send a signal that precedes the next
// instruction. Where the kernel allows it, a timer that only samples also fires in system calls.
#pragma once

#include <csignal>
#include <mutex>

#include "provider/arch/abi.h"
#include "provider/process/capture/thread_state.h"

struct perf_event_mmap_page;

namespace tgfs::process {

struct StackSample {
  arch::Registers registers;
  std::string bytes;  // From the stack pointer up to the first absent page. At most 60 KiB.
  int cpu = 0;
};

enum class TimerUse : uint8_t { kSample, kSignal };

// Returns a signal for a timer that the thread ignores and does not block, or 0. The kernel queues such a
// signal only while the thread has a tracer, so it has no effect even if the tracer dies.
int choose_ignored_signal(const ThreadStatus& status);

class UserModeTimer {
 public:
  // Returns null if the kernel refuses, as it does where `kernel.perf_event_paranoid` is above 2, and an
  // error if a later call may succeed. Waits for an execve of the thread's process.
  static Result<std::unique_ptr<UserModeTimer>> create(pid_t thread_id, TimerUse use);

  explicit UserModeTimer(FileDescriptor event) : event_(std::move(event)) { map_ring(); }
  UserModeTimer(const UserModeTimer&) = delete;
  ~UserModeTimer() { close_event(); }

  // Does not call the allocator. No other method may follow.
  void close_event();
  // Does nothing if the ring is mapped.
  void map_ring();
  void unmap_ring();
  // False if the user has no lockable memory left for samples.
  bool can_sample() const { return ring_ != nullptr; }
  // Sends no signal if `signal_number` is 0. A timer without one may be armed again after its sample.
  bool arm(int signal_number);
  // Returns false if the timer may have fired.
  bool cancel();
  static bool is_timer_code(int si_code) {
    return si_code == POLL_HUP || si_code == POLL_IN || si_code == SI_SIGIO;
  }
  bool has_sent(const siginfo_t& signal) const {
    return is_timer_code(signal.si_code) && signal.si_fd == event_.get();
  }
  // Returns nothing until the timer has fired. Makes no system call.
  std::optional<StackSample> find_sample() const;

 private:
  FileDescriptor event_;
  perf_event_mmap_page* ring_ = nullptr;
};

// Keeps a thread's sampling timer between reads, and whether the kernel refuses its timers. Thread-safe.
class TimerSlot {
 public:
  TimerSlot() = default;
  TimerSlot(const TimerSlot&) = delete;
  ~TimerSlot();

  bool is_refused() const { return is_refused_; }
  // As UserModeTimer::create.
  Result<std::unique_ptr<UserModeTimer>> take_timer(const Process& process, pid_t thread_id, TimerUse use);
  // `timer` is for TimerUse::kSample, and has given its sample. Its ring counts as the user's locked memory,
  // which io_uring and MSG_ZEROCOPY compare with RLIMIT_MEMLOCK, so the ring stays only if neither `process`
  // nor the node server is subject to that limit.
  void keep_timer(std::unique_ptr<UserModeTimer> timer, const Process& process);
  // Closes the timer unless it has been used since the previous call.
  void close_idle_timer();

 private:
  std::unique_ptr<UserModeTimer> take_kept_timer();

  std::atomic<bool> is_refused_ = false;
  std::mutex mutex_;  // Guards the members below.
  std::unique_ptr<UserModeTimer> timer_;
  std::optional<bool> keeps_ring_;  // Decided again after each call of `close_idle_timer`.
};

// Whether samples can be taken only in user mode, so that they under-count system calls.
bool are_samples_limited_to_user_mode();

// The first timer of a host takes an RCU grace period, about 35 ms, to create. This pays for it in advance.
// Returns whether the kernel allows timers.
bool prepare_user_mode_timers();

}  // namespace tgfs::process
