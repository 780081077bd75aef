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

// With kProgress, a timer fires several times, which shows that the thread runs.
enum class TimerUse : uint8_t { kSample, kSignal, kProgress };

// Returns a signal for a timer that the thread ignores and does not block, or 0. The kernel queues such a
// signal only while the thread has a tracer, so it has no effect even if the tracer dies.
int choose_ignored_signal(const ThreadStatus& status);

class UserModeTimer {
 public:
  // Returns null if the kernel refuses, as it does where `kernel.perf_event_paranoid` is above 2, and an
  // error if a later call may succeed. Waits for an execve of the thread's process.
  static Result<std::unique_ptr<UserModeTimer>> create(pid_t thread_id, TimerUse use);

  UserModeTimer(FileDescriptor event, TimerUse use);
  UserModeTimer(const UserModeTimer&) = delete;
  ~UserModeTimer() { close_event(); }

  TimerUse get_use() const { return use_; }
  // Does not call the allocator. No other method may follow.
  void close_event();
  // False if the user has no lockable memory left for samples.
  bool can_sample() const { return ring_ != nullptr; }
  // Requires `can_sample`. An execve in another thread gives that one the ID of the main thread.
  bool has_thread_exited() const;
  // Sends no signal if `signal_number` is 0. A timer may be armed again after it has fired.
  bool arm(int signal_number);
  // Returns false if the timer may have fired.
  bool cancel();
  static bool is_timer_code(int si_code) {
    return si_code == POLL_HUP || si_code == POLL_IN || si_code == SI_SIGIO;
  }
  bool has_sent(const siginfo_t& signal) const {
    return is_timer_code(signal.si_code) && signal.si_fd == event_.get();
  }
  // These require `can_sample`, and make no system call.
  bool has_fired() const { return find_record().has_value(); }
  // For TimerUse::kProgress. Grows each time the timer fires, until it is exhausted.
  uint64_t get_progress() const;
  bool is_exhausted() const;
  // Requires TimerUse::kSample. Returns nothing until the timer has fired.
  std::optional<StackSample> find_sample() const;

 private:
  size_t get_mapping_size() const;
  // Returns the position of the record of a sample in the ring.
  std::optional<uint64_t> find_record() const;

  FileDescriptor event_;
  const TimerUse use_;
  int signal_number_ = 0;
  perf_event_mmap_page* ring_ = nullptr;
};

// Keeps a thread's timers between reads, and whether the kernel refuses its timers. Thread-safe.
class TimerSlot {
 public:
  TimerSlot() = default;
  TimerSlot(const TimerSlot&) = delete;
  ~TimerSlot() { close_timers(); }

  bool is_refused() const { return is_refused_; }
  // As UserModeTimer::create.
  Result<std::unique_ptr<UserModeTimer>> take_timer(const Process& process, pid_t thread_id, TimerUse use);
  // `timer` has fired. Its ring counts as the user's locked memory, which io_uring and MSG_ZEROCOPY compare
  // with RLIMIT_MEMLOCK, so it stays only if neither `process` nor the node server is subject to that limit.
  // The event alone must not stay: mapping its ring again would wait for an RCU grace period.
  void keep_timer(std::unique_ptr<UserModeTimer> timer, const Process& process);
  // Closes the timers after a minute without use, or if a limit now forbids them.
  void release_idle_timers(const Process& process, TimePoint now);

 private:
  std::unique_ptr<UserModeTimer> take_kept_timer(TimerUse use);
  void close_timers();

  std::atomic<bool> is_refused_ = false;
  std::mutex mutex_;                                      // Guards the members below.
  std::array<std::unique_ptr<UserModeTimer>, 3> timers_;  // By TimerUse.
  TimePoint use_time_;
  std::optional<bool> may_keep_timers_;
};

// Whether samples can be taken only in user mode, so that they under-count system calls.
bool are_samples_limited_to_user_mode();

// The first timer of a host takes an RCU grace period, about 35 ms, to create. This pays for it in advance.
// Returns whether the kernel allows timers.
bool prepare_user_mode_timers();

}  // namespace tgfs::process
