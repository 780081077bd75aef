#include "provider/process/status.h"

#include <sched.h>

#include <functional>

#include "base/common/text.h"
#include "provider/process/capture/user_mode_timer.h"
#include "provider/process/polling.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

// CPU time has a resolution of 10 ms, so a shorter interval repeats the previous percentage.
constexpr double kMinIntervalSeconds = 0.2;
constexpr Duration kExecTimeout = std::chrono::seconds(1);
// `cmdline` is also empty for a moment after execve has set the address of the environment.
constexpr Duration kEmptyArgumentsDelay = std::chrono::milliseconds(200);

Result<std::string_view> read_state_name(const Process& process, const ThreadStatus& main_thread) {
  if (!main_thread.has_exited())
    return main_thread.state == 'T' || main_thread.state == 't' ? "stopped" : "running";
  const auto state = read_stop_state(process);
  if (!state && state.error().code == ESRCH) return "zombie";
  return state.map([](StopState value) { return value == StopState::kRunning ? "running" : "stopped"; });
}

// Of the main thread. 0 after its exit.
int count_allowed_cpus(const Process& process) {
  std::array<cpu_set_t, 8> cpus{};
  sched_getaffinity(process.get_pid(), sizeof cpus, cpus.data());
  return CPU_COUNT_S(sizeof cpus, cpus.data());
}

}  // namespace

double CpuUsageTracker::measure_percent(uint64_t process_key, const ProcessStat& stat) {
  const auto stored = samples_.find_value(process_key);
  const Sample previous = stored ? *stored : Sample{convert_to_seconds(stat.start_ticks)};
  Sample sample{get_uptime_seconds(), convert_to_seconds(stat.cpu_ticks)};
  const double interval = sample.uptime_seconds - previous.uptime_seconds;
  if (interval < kMinIntervalSeconds) return previous.percent;
  sample.percent = 100 * (sample.cpu_seconds - previous.cpu_seconds) / interval;
  samples_.store_value(process_key, std::make_shared<const Sample>(sample));
  return sample.percent;
}

Result<std::string> read_status(const Process& process, std::string_view node_name, ProcessScanner& scanner,
                                CpuUsageTracker& cpu_usage) {
  const auto stat = process.read_stat();
  if (!stat) return forward_error(stat);
  const auto main_thread = read_untraced_status(process, process.get_pid());
  const auto state_name = main_thread.and_then(std::bind_front(read_state_name, std::cref(process)));
  if (!state_name) return forward_error(state_name);
  ProcessStat memory = *stat;
  if (main_thread->has_exited())
    memory = process.read_file(find_memory_directory(process) + "stat")
                 .and_then(parse_process_stat)
                 .value_or(*stat);
  std::string text;
  const auto append_field = [&](std::string_view name, const auto& value) {
    text += fmt::format("{}: {}\n", name, value);
  };
  const auto identity = scanner.find_rank(process);
  if (identity) {
    append_field("job", identity->job_name);
    append_field("rank", identity->rank);
  }
  append_field("node", node_name);
  append_field("pid", process.get_pid());
  append_field("state", *state_name);
  append_field("scheduler_state", main_thread->state);
  append_field("command", escape_control_characters(stat->command));
  append_field("parent_pid", stat->parent_pid);
  append_field("thread_count", stat->thread_count);
  append_field("rss_kb", memory.resident_pages * sysconf(_SC_PAGESIZE) / 1024);
  append_field("virtual_kb", memory.virtual_bytes / 1024);
  append_field("cpu_time_ms", stat->cpu_ticks * 1000 / sysconf(_SC_CLK_TCK));
  append_field("cpu_percent", fmt::format("{:.1f}", cpu_usage.measure_percent(process.get_key(), *stat)));
  append_field("allowed_cpu_count", count_allowed_cpus(process));
  append_field("sampling", are_samples_limited_to_user_mode() ? "user_mode" : "all_modes");
  if (identity && identity->is_command) append_field("role", "command");
  if (identity && !identity->slurm_job.empty()) append_field("slurm_job", identity->slurm_job);
  return text;
}

Result<std::string> read_thread_summary(const Process& process, const PinnedThread& thread,
                                        std::string_view node_name, ProcessScanner& scanner,
                                        CpuUsageTracker& cpu_usage) {
  const auto status = read_untraced_status(process, thread.id);
  const std::string fields = process.read_thread_file(thread.id, "status").value_or("");
  const auto stat = read_thread_stat(process, thread);
  if (!stat) return forward_error(stat);
  if (!status) return forward_error(status);
  std::string text;
  const auto append_field = [&](std::string_view name, const auto& value) {
    text += fmt::format("{}: {}\n", name, value);
  };
  if (const auto identity = scanner.find_rank(process)) {
    append_field("job", identity->job_name);
    append_field("rank", identity->rank);
  }
  append_field("node", node_name);
  append_field("pid", process.get_pid());
  append_field("thread", thread.index);
  append_field("thread_id", thread.id);
  append_field("name", escape_control_characters(stat->command));
  append_field("state", read_state_name(process, *status).value_or("zombie"));
  append_field("scheduler_state", status->state);
  append_field("cpu_time_ms", stat->cpu_ticks * 1000 / sysconf(_SC_CLK_TCK));
  // The complement differs from the key of the process, whose main thread this may be.
  append_field("cpu_percent",
               fmt::format("{:.1f}", cpu_usage.measure_percent(~make_process_key(thread.id, *stat), *stat)));
  append_field("last_cpu", stat->last_cpu);
  append_field("cpus", find_field(fields, "Cpus_allowed_list").value_or(""));
  return text;
}

Result<std::string> read_startup_strings(const Process& process, const std::string& name) {
  Result<std::string> strings;
  TimePoint exec_end_time = kNever;  // Since then, the process was not seen in execve.
  const bool is_decided = wait_until(kExecTimeout, [&] {
    const bool is_settled = Clock::now() - exec_end_time > kEmptyArgumentsDelay;
    strings = process.read_file(name);
    if (!strings || strings->empty()) strings = process.read_file(find_memory_directory(process) + name);
    if (strings != "") return true;
    const auto stat = process.read_stat();
    if (!stat || stat->is_exiting) return true;
    exec_end_time = stat->environment_address == 0 ? kNever : std::min(exec_end_time, Clock::now());
    return is_settled && exec_end_time != kNever;
  });
  if (!is_decided) return make_error(EAGAIN, "the process is in execve, and has no arguments yet");
  return strings;
}

Result<std::string> read_command_line(const Process& process) {
  return read_startup_strings(process, "cmdline").map([](const std::string& arguments) {
    return escape_control_characters(fmt::format("{}", fmt::join(split_fields(arguments, '\0'), " "))) + '\n';
  });
}

}  // namespace tgfs::process
