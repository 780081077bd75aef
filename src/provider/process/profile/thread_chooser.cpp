#include "provider/process/profile/thread_chooser.h"

#include <algorithm>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

ThreadTimes read_thread_times(const Process& process, pid_t thread_id) {
  std::array<char, 128> buffer;
  const std::vector<std::string_view> fields =
      split_fields(process.read_thread_file(thread_id, ThreadFile::kSchedulerCounters, buffer), ' ');
  if (fields.size() < 2 || fields[0] == "0") return {read_thread_cpu_time(process, thread_id)};
  return {std::chrono::nanoseconds(parse_leading_number(fields[0])),
          std::chrono::nanoseconds(parse_leading_number(fields[1]))};
}

std::map<pid_t, ThreadTimes> ThreadChooser::read_changes(const Process& process) {
  std::map<pid_t, ThreadTimes> first_times;  // Without the threads that have exited.
  std::map<pid_t, ThreadTimes> changes;
  for (const pid_t id : process.list_threads().value_or(std::vector<pid_t>())) {
    const ThreadTimes times = read_thread_times(process, id);
    const ThreadTimes change = times - (first_times[id] = first_times_ ? (*first_times_)[id] : times);
    if (change.running > Duration()) changes[id] = change;
  }
  first_times_ = std::move(first_times);
  return changes;
}

pid_t ThreadChooser::find_dominant_thread(const Process& process) {
  const std::map<pid_t, ThreadTimes> changes = read_changes(process);
  Duration total_time{};
  for (const auto& [id, change] : changes) total_time += change.running;
  for (const auto& [id, change] : changes) {
    if (change.running >= total_time * 9 / 10) return id;
  }
  return process.get_pid();
}

std::optional<AwaitedThread> ThreadChooser::choose_thread(const Process& process, pid_t waiting_thread,
                                                          bool is_dormant, std::minstd_rand& random) {
  std::vector<AwaitedThread> threads;
  std::vector<double> cpu_times;
  std::vector<double> runnable_flags;
  for (const auto& [id, change] : read_changes(process)) {
    const auto running_time = static_cast<double>(change.running.count());
    const auto wait_time = static_cast<double>(std::max(change.cpu_wait, Duration()).count());
    threads.push_back({id, wait_time / (running_time + wait_time)});
    cpu_times.push_back(running_time);
    runnable_flags.push_back(id != waiting_thread && !read_blocked_context(process, id) ? 1 : 0);
  }
  const bool has_runnable_thread = std::ranges::count(runnable_flags, 1) > 0;
  if (threads.empty() || (!has_runnable_thread && !is_dormant)) return std::nullopt;
  const std::vector<double>& weights = has_runnable_thread ? runnable_flags : cpu_times;
  const AwaitedThread& thread =
      threads[std::discrete_distribution<size_t>(weights.begin(), weights.end())(random)];
  return thread.id != waiting_thread ? std::optional(thread) : std::nullopt;
}

}  // namespace tgfs::process
