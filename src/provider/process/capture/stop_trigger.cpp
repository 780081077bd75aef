#include "provider/process/capture/stop_trigger.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <csignal>

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// A thread in a transfer sleeps more often than this. Elapsed time would prove nothing: a thread that was
// woken in a call may wait for a CPU for long.
constexpr Duration kMinCpuTimeWithoutSleep = 3ms;
constexpr Duration kMaxCpuTimeDuringRetries = 100ms;
// A loop of the shortest system calls spends more than this share of its time in user mode.
constexpr double kMinUserModeShare = 0.02;
// The kernel reports that time in steps of 10 ms, which is that share of this interval.
constexpr Duration kUserModeInterval = 500ms;
// A thread that has made a transfer within this time is expected to make another.
constexpr Duration kTransferInterval = 1s;

// /proc/PID/io counts `write`, but neither `send` nor `recv`.
bool has_blocking_socket(const Process& process) {
  const auto descriptors = list_ids(process.get_pinned_path("fd").c_str());
  return !descriptors || std::ranges::any_of(*descriptors, [&](int descriptor) {
    if (descriptor <= STDERR_FILENO ||
        !process.read_link(fmt::format("fd/{}", descriptor)).starts_with("socket:"))
      return false;
    const std::string info = process.read_file(fmt::format("fdinfo/{}", descriptor)).value_or("");
    return (parse_leading_number(find_field(info, "flags").value_or(""), 8) & O_NONBLOCK) == 0;
  });
}

}  // namespace

int choose_ignored_signal(const ThreadStatus& status) {
  constexpr uint64_t kIgnoredByDefault =
      get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH) | get_signal_bit(SIGCHLD);
  // Sending a job control signal discards others, even if it is ignored.
  constexpr uint64_t kUsableIfIgnored = get_signal_bit(SIGPIPE) | get_signal_bit(SIGXFSZ);
  const uint64_t signals =
      ((kIgnoredByDefault & ~status.caught_signals) | (kUsableIfIgnored & status.ignored_signals)) &
      ~status.blocked_signals;
  if ((signals & get_signal_bit(SIGURG)) != 0) return SIGURG;
  return static_cast<int>(std::bit_width(signals));
}

TimePoint TransferHistory::update_interrupt_time(const Process& process, pid_t thread_id,
                                                 const ThreadStatus& status) {
  const std::lock_guard lock(mutex_);
  const TimePoint previous_time = std::exchange(observation_time_, Clock::now());
  // A signal shortens a transfer only where that would sleep.
  if (std::exchange(sleep_count_, status.sleep_count) >= status.sleep_count) return interrupt_time_;
  const std::string counters = process.read_thread_file(thread_id, "io").value_or("");
  const uint64_t byte_count = parse_leading_number(find_field(counters, "wchar").value_or(""));
  if (byte_count - std::exchange(written_byte_count_, byte_count) > PIPE_BUF || has_blocking_socket(process))
    interrupt_time_ = std::max(observation_time_ + kObservationTime, previous_time + kTransferInterval);
  return interrupt_time_;
}

void TransferHistory::record_stop(bool was_sleeping) {
  const std::lock_guard lock(mutex_);
  sleep_count_ += was_sleeping ? 2 : 1;
  observation_time_ = Clock::now();
}

bool InterruptPolicy::allows_interrupt(const Process& process, pid_t thread_id, const ThreadStatus& status,
                                       bool is_retry) {
  const std::lock_guard lock(mutex_);
  const auto [cpu_time, run_count] = read_scheduler_counters(process, thread_id);
  if (std::exchange(sleep_count_, status.sleep_count) != status.sleep_count || !sleep_count_cpu_time_)
    sleep_count_cpu_time_ = cpu_time;
  if (!is_retry) first_attempt_cpu_time_ = cpu_time;
  const bool is_allowed = !stays_in_kernel(process, thread_id, cpu_time) &&
                          (cpu_time - *sleep_count_cpu_time_ >= kMinCpuTimeWithoutSleep ||
                           cpu_time - first_attempt_cpu_time_ >= kMaxCpuTimeDuringRetries);
  expected_run_count_ =
      is_allowed && cpu_time - *sleep_count_cpu_time_ >= kMinCpuTimeWithoutSleep ? run_count : 0;
  return is_allowed;
}

bool InterruptPolicy::has_only_computed(const Process& process, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  if (expected_run_count_ == 0) return false;
  const auto [cpu_time, run_count] = read_scheduler_counters(process, thread_id);
  if (run_count != expected_run_count_ || stays_in_kernel(process, thread_id, cpu_time))
    expected_run_count_ = 0;
  return expected_run_count_ != 0;
}

void InterruptPolicy::record_stop() {
  const std::lock_guard lock(mutex_);
  ++sleep_count_;
  if (expected_run_count_ != 0) ++expected_run_count_;
}

bool InterruptPolicy::stays_in_kernel(const Process& process, pid_t thread_id, Duration cpu_time) {
  const Duration interval = cpu_time - interval_start_cpu_time_;
  if (stays_in_kernel_ == false && interval < kUserModeInterval) return false;
  const auto stat = process.read_thread_file(thread_id, "stat").and_then(parse_process_stat);
  if (!stat) return true;
  // A new thread has no step of either time yet.
  stays_in_kernel_ = stat->cpu_ticks != stat->user_ticks &&
                     convert_to_seconds(stat->user_ticks - interval_start_user_ticks_) <=
                         kMinUserModeShare * std::chrono::duration<double>(interval).count();
  if (interval >= kUserModeInterval) {
    interval_start_cpu_time_ = cpu_time;
    interval_start_user_ticks_ = stat->user_ticks;
  }
  return *stays_in_kernel_;
}

}  // namespace tgfs::process
