#include "provider/process/profile/thread_chooser.h"

#include <algorithm>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

// These keep the cost of an observation independent of the number of threads.
constexpr Duration kScanIntervalPerThread = std::chrono::milliseconds(10);
constexpr size_t kMaxCheckedThreadCount = 4;

}  // namespace

ThreadTimes read_thread_times(const Process& process, pid_t thread_id) {
  std::array<char, 128> buffer;
  const std::vector<std::string_view> fields =
      split_fields(process.read_thread_file(thread_id, ThreadFile::kSchedulerCounters, buffer), ' ');
  if (fields.size() < 2 || fields[0] == "0") return {read_thread_cpu_time(process, thread_id)};
  return {std::chrono::nanoseconds(parse_leading_number(fields[0])),
          std::chrono::nanoseconds(parse_leading_number(fields[1]))};
}

void ThreadChooser::scan_threads(const Process& process) {
  if (Clock::now() < next_scan_time_) return;
  std::map<pid_t, ThreadTimes> first_times;  // Without the threads that have exited.
  changes_.clear();
  for (const pid_t id : process.list_threads().value_or(std::vector<pid_t>())) {
    const ThreadTimes times = read_thread_times(process, id);
    const ThreadTimes change = times - (first_times[id] = first_times_ ? (*first_times_)[id] : times);
    if (change.running > Duration()) changes_.emplace_back(id, change);
  }
  std::ranges::sort(changes_, std::greater(), [](const auto& change) { return change.second.running; });
  // The first scan has no changes yet.
  if (first_times_) next_scan_time_ = Clock::now() + kScanIntervalPerThread * std::ssize(first_times);
  first_times_ = std::move(first_times);
}

pid_t ThreadChooser::find_dominant_thread(const Process& process) {
  scan_threads(process);
  Duration total_time{};
  for (const auto& [id, change] : changes_) total_time += change.running;
  const bool is_dominant = !changes_.empty() && changes_.front().second.running >= total_time * 9 / 10;
  return is_dominant ? changes_.front().first : process.get_pid();
}

std::vector<pid_t> ThreadChooser::list_active_threads(const Process& process) {
  scan_threads(process);
  std::vector<pid_t> thread_ids(changes_.size());
  std::ranges::transform(changes_, thread_ids.begin(), [](const auto& change) { return change.first; });
  return thread_ids;
}

std::optional<AwaitedThread> ThreadChooser::choose_thread(const Process& process, pid_t waiting_thread,
                                                          bool is_dormant, std::minstd_rand& random) {
  std::vector<AwaitedThread> threads;
  std::vector<double> cpu_times;
  std::vector<double> runnable_flags;
  scan_threads(process);
  for (const auto& [id, change] : changes_) {
    const auto running_time = static_cast<double>(change.running.count());
    const auto wait_time = static_cast<double>(std::max(change.cpu_wait, Duration()).count());
    threads.push_back({id, wait_time / (running_time + wait_time)});
    cpu_times.push_back(running_time);
    const bool is_checked = id != waiting_thread && threads.size() <= kMaxCheckedThreadCount;
    runnable_flags.push_back(is_checked && !read_blocked_context(process, id) ? 1 : 0);
  }
  const bool has_runnable_thread = std::ranges::count(runnable_flags, 1) > 0;
  if (threads.empty() || (!has_runnable_thread && !is_dormant)) return std::nullopt;
  const std::vector<double>& weights = has_runnable_thread ? runnable_flags : cpu_times;
  const AwaitedThread& thread =
      threads[std::discrete_distribution<size_t>(weights.begin(), weights.end())(random)];
  return thread.id != waiting_thread ? std::optional(thread) : std::nullopt;
}

}  // namespace tgfs::process
