#include "provider/process/capture/stop_trigger.h"

#include <algorithm>
#include <bit>
#include <csignal>

namespace tgfs::process {
namespace {

constexpr size_t kMaxRecordCount = 512;  // Each holds a descriptor.
// A thread in a transfer sleeps more often than this. Elapsed time would prove nothing: a thread that was
// woken in a call may wait for a CPU for long.
constexpr Duration kMinCpuTimeWithoutSleep = std::chrono::milliseconds(3);
constexpr Duration kMaxCpuTimeDuringRetries = std::chrono::milliseconds(100);

constexpr uint64_t get_signal_bit(int number) { return uint64_t{1} << (number - 1); }

// Returns a signal that the thread ignores and does not block, or 0. The kernel queues such a signal only
// while the thread has a tracer, so it has no effect even if the tracer dies.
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

}  // namespace

StopTriggerCache::ThreadRecord& StopTriggerCache::find_record(const Process& process, pid_t thread_id) {
  const auto key = std::pair(process.get_key(), thread_id);
  if (records_.size() == kMaxRecordCount && !records_.contains(key)) {
    records_.erase(
        std::ranges::min_element(records_, {}, [](const auto& entry) { return entry.second.use_time; }));
  }
  ThreadRecord& record = records_[key];
  record.use_time = Clock::now();
  return record;
}

std::shared_ptr<UserModeTimer> StopTriggerCache::find_timer(const Process& process, pid_t thread_id) {
  std::unique_lock lock(mutex_);
  const ThreadRecord& record = find_record(process, thread_id);
  if (record.uses_signal_wait) return nullptr;
  if (record.timer) return *record.timer;
  lock.unlock();  // Creation waits for an execve of the thread's process.
  auto created = UserModeTimer::create(thread_id);
  auto timer = created ? std::make_shared<UserModeTimer>(std::move(*created)) : nullptr;
  lock.lock();
  find_record(process, thread_id).timer = timer;
  return timer;
}

std::optional<StopTrigger> StopTriggerCache::choose_trigger(const Process& process, pid_t thread_id,
                                                            const ThreadStatus& status, bool is_retry) {
  if (const int signal_number = choose_ignored_signal(status)) {
    if (auto timer = find_timer(process, thread_id)) return StopTrigger{std::move(timer), signal_number};
  }
  const Duration cpu_time = read_thread_cpu_time(process, thread_id);
  const std::lock_guard lock(mutex_);
  ThreadRecord& record = find_record(process, thread_id);
  if (std::exchange(record.sleep_count, status.sleep_count) != status.sleep_count ||
      !record.sleep_count_cpu_time)
    record.sleep_count_cpu_time = cpu_time;
  if (!is_retry || !record.first_attempt_cpu_time) record.first_attempt_cpu_time = cpu_time;
  if (cpu_time - *record.sleep_count_cpu_time < kMinCpuTimeWithoutSleep &&
      cpu_time - *record.first_attempt_cpu_time < kMaxCpuTimeDuringRetries) {
    return std::nullopt;
  }
  return StopTrigger{};
}

void StopTriggerCache::record_signal_wait(const Process& process, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  find_record(process, thread_id).uses_signal_wait = true;
}

void StopTriggerCache::record_outcome(const Process& process, pid_t thread_id, bool has_stopped) {
  const std::lock_guard lock(mutex_);
  ThreadRecord& record = find_record(process, thread_id);
  // The kernel counts a stop as a sleep. A timer that did not fire may belong to an earlier thread with this
  // ID.
  if (has_stopped) ++record.sleep_count;
  if (!has_stopped) record.timer.reset();
}

}  // namespace tgfs::process
