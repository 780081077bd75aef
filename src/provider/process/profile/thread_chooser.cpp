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

std::optional<AwaitedThread> ThreadChooser::choose_thread(const Process& process, bool is_main_dormant,
                                                          std::minstd_rand& random) {
  const bool is_first_call = !first_times_;
  std::map<pid_t, ThreadTimes> first_times;  // Without the threads that have exited.
  std::vector<AwaitedThread> threads;
  std::vector<double> cpu_times;
  std::vector<double> runnable_flags;
  for (const pid_t id : process.list_threads().value_or(std::vector<pid_t>())) {
    const ThreadTimes times = read_thread_times(process, id);
    const ThreadTimes change = times - (first_times[id] = is_first_call ? times : (*first_times_)[id]);
    if (change.running <= Duration()) continue;
    const auto running_time = static_cast<double>(change.running.count());
    const auto wait_time = static_cast<double>(std::max(change.cpu_wait, Duration()).count());
    threads.push_back({id, wait_time / (running_time + wait_time)});
    cpu_times.push_back(running_time);
    runnable_flags.push_back(id != process.get_pid() && !read_blocked_context(process, id) ? 1 : 0);
  }
  first_times_ = std::move(first_times);
  const bool has_runnable_thread = std::ranges::count(runnable_flags, 1) > 0;
  if (threads.empty() || (!has_runnable_thread && !is_main_dormant)) return std::nullopt;
  const std::vector<double>& weights = has_runnable_thread ? runnable_flags : cpu_times;
  const AwaitedThread& thread =
      threads[std::discrete_distribution<size_t>(weights.begin(), weights.end())(random)];
  return thread.id != process.get_pid() ? std::optional(thread) : std::nullopt;
}

}  // namespace tgfs::process
