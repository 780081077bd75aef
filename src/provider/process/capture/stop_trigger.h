// When a running thread can be brought to a ptrace stop without ending a system call.
#pragma once

#include <mutex>

#include "provider/process/capture/file_write_counter.h"
#include "provider/process/capture/socket_monitor.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

// Returns a signal for a UserModeTimer that the thread ignores and does not block, or 0. The kernel queues
// such a signal only while the thread has a tracer, so it has no effect even if the tracer dies.
int choose_ignored_signal(const ThreadStatus& status);

// Tracks whether a thread makes transfers that a PTRACE_INTERRUPT would shorten. /proc does not show whether
// a running thread is in one, and a sleeping thread can wake and start one at any time. Thread-safe.
class TransferHistory {
 public:
  // The time for which a thread must be observed without a transfer, if the time of its last one is unknown.
  static constexpr Duration kObservationTime = std::chrono::milliseconds(100);

  // Returns the time from which the thread may be interrupted, unless it makes another transfer.
  // Without `socket_monitor`, each blocking socket counts as in use.
  TimePoint update_interrupt_time(const Process& process, pid_t thread_id, const ThreadStatus& status,
                                  SocketMonitor* socket_monitor);
  void record_blocked_call(const BlockedContext& context);
  // Whether the last such call has refused an interrupt, or the next one may.
  bool is_waiting();
  // The part of that test which applies to a thread that has not slept.
  bool has_transferred_without_sleep(const Process& process, pid_t thread_id);
  // The kernel counts a stop as a sleep, and also the return to an interrupted sleep.
  void record_stop(bool was_sleeping);

 private:
  // Whether the process's TCP connections can account for the thread's `channel_byte_count`.
  bool uses_tcp(const Process& process, int64_t channel_byte_count);
  // Whether the reader of the process's terminal has kept up with the thread's `channel_byte_count`. If not,
  // that includes writes to a socket or a file.
  bool may_have_reached_terminal(const Process& process, int64_t channel_byte_count);

  std::mutex mutex_;
  uint64_t sleep_count_ = 0;
  FileWriteCounter file_writes_;
  int64_t written_byte_count_ = 0;
  uint64_t socket_activity_count_ = 0;
  // Launchers make the standard streams sockets, so they count only after a `send` or `recv` was seen.
  std::atomic<bool> uses_standard_socket_ = false;
  std::optional<Duration> transfer_cpu_time_;  // The thread's, when its last transfer was noticed.
  // Of has_transferred_without_sleep.
  std::atomic<int64_t> last_read_count_ = 0;
  std::atomic<int64_t> last_written_count_ = 0;
  std::atomic<int64_t> last_write_call_count_ = 0;
  std::atomic<bool> has_new_transfer_ = false;
  std::atomic<bool> uses_tcp_ = false;
  std::atomic<TimePoint> tcp_check_time_;
  std::atomic<int64_t> terminal_reader_byte_count_ = 0;
  std::atomic<int64_t> min_unread_byte_count_ = 0;  // Negative, since that reader has other input.
  TimePoint observation_time_;
  TimePoint interrupt_time_;
};

// Tracks whether children of a process keep exiting. While a thread is traced, the SIGCHLD of its child is
// not ignored, and can end a system call. Thread-safe.
class ChildExitHistory {
 public:
  // Returns the time from which no exit is expected, unless the process reaps another child. The first
  // observation cannot tell when it last did, and assumes that it was just now if `is_cautious`.
  // A young child counts as an expected exit if `awaits_young_children`.
  TimePoint update_quiet_time(const Process& process, absl::FunctionRef<bool()> is_cautious,
                              absl::FunctionRef<bool()> awaits_young_children);
  // Whether the last update found a recent exit.
  bool was_recently_active() const { return was_recently_active_; }

 private:
  std::mutex mutex_;
  std::optional<uint64_t> child_page_fault_count_;
  TimePoint change_time_;  // When a new count was last seen.
  TimePoint quiet_time_;
  std::atomic<bool> was_recently_active_ = false;
};

// Decides when a running thread that cannot have such a timer gets a PTRACE_INTERRUPT. Thread-safe.
class InterruptPolicy {
 public:
  // False if the thread has slept recently, so that it may be in a call that is about to sleep again, or if
  // it hardly ever leaves the kernel. A thread that keeps computing between sleeps during the retries of one
  // read is interrupted nevertheless.
  bool allows_interrupt(const Process& process, pid_t thread_id, const ThreadStatus& status, bool is_retry);
  // A cheaper test. Whether the thread has never left its CPU since it was last allowed an interrupt, other
  // than for that stop, or for a sleep that still lasts.
  bool has_only_computed(const Process& process, pid_t thread_id);
  // The kernel counts a stop as a sleep.
  void record_stop();

 private:
  bool stays_in_kernel(const Process& process, pid_t thread_id, Duration cpu_time);

  std::mutex mutex_;
  uint64_t sleep_count_ = 0;
  uint64_t expected_run_count_ = 0;               // 0 unless the last decision allowed an interrupt.
  std::optional<Duration> sleep_count_cpu_time_;  // The thread's CPU time when that count was first seen.
  Duration first_attempt_cpu_time_{};
  // The start of the interval over which the share of user mode is measured, and the previous result.
  Duration interval_start_cpu_time_{};
  uint64_t interval_start_user_ticks_ = 0;
  std::optional<bool> stays_in_kernel_;
};

}  // namespace tgfs::process
