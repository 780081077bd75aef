#include "tgfs/launch/allocation.h"

#include <absl/strings/match.h>
#include <re2/re2.h>

#include "base/common/parsing.h"
#include "base/sets/name_set.h"
#include "tgfs/launch/kubernetes.h"
#include "tgfs/launch/scheduler_query.h"
#include "tgfs/launch/slurm_job.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

using Lines = std::vector<std::string>;

// `lines` is the output of a query that has not listed the job.
Result<RunningJob> make_lookup_error(const Allocation& allocation, const Lines& lines,
                                     const RE2& unknown_job_message) {
  const std::string message = lines.empty() ? "the query printed nothing" : lines.back();
  return make_error(RE2::PartialMatch(message, unknown_job_message) ? ENOENT : EIO, "cannot find {}: {}",
                    describe_allocation(allocation), message);
}

Result<RunningJob> make_state_error(const Allocation& allocation, std::string_view state, bool has_ended) {
  return make_error(has_ended ? ENOENT : EINVAL, "{} is in state {}, and not running",
                    describe_allocation(allocation), state);
}

// `flux exec --jobid` addresses a node by its index in the job's node list.
Result<RunningJob> query_flux_job(const Allocation& allocation, Duration timeout) {
  static const RE2 kRow(R"(job\|(\d+)\|(\w+)\|(\d*)\|(.*))");
  static const RE2 kUnknownJob("JobID .* unknown");
  const Result<Lines> lines = run_query(
      allocation.client_command,
      {"jobs", "--no-header", "--format=job|{id.dec}|{state}|{nnodes}|{nodelist}", "--", allocation.id},
      timeout);
  if (!lines) return forward_error(lines);
  RunningJob job;
  std::string state;
  std::string node_count;
  std::string node_list;
  if (std::ranges::none_of(*lines, [&](const std::string& line) {
        return RE2::FullMatch(line, kRow, &job.id, &state, &node_count, &node_list);
      }))
    return make_lookup_error(allocation, *lines, kUnknownJob);
  if (state != "RUN") return make_state_error(allocation, state, state == "CLEANUP" || state == "INACTIVE");
  Result<HostList> hosts = parse_host_list(node_list);
  if (!hosts) return forward_error(hosts);
  job.hosts = std::move(*hosts);
  if (job.hosts.size() > 1 && std::to_string(job.hosts.size()) != node_count) {
    return make_error(EINVAL, "{} has {} brokers on the {} hosts {}; use --hosts instead of --flux-job",
                      describe_allocation(allocation), node_count, job.hosts.size(), fold_names(job.hosts));
  }
  // `flux exec` buffers its standard output until it exits, but not its standard error.
  job.launcher_command = fmt::format(R"({} exec --jobid={} --dir=/ {{host}} sh -c 'exec "$@" >&2' sh)",
                                     allocation.client_command, job.id);
  for (const std::string& host : job.hosts)
    job.targets.emplace_back(host, fmt::format("--rank={}", job.targets.size()));
  return job;
}

// A job names its natural vnodes, which an administrator can have named differently from their MoMs' hosts.
// Without an answer, the names stay.
HostList resolve_vnodes(HostList vnodes, Duration timeout) {
  const auto get_first_label = [](std::string_view name) { return name.substr(0, name.find('.')); };
  Lines arguments = vnodes;
  arguments.insert(arguments.begin(), "-v");
  auto vnode = vnodes.end();
  for (const std::string& text : run_query("pbsnodes", arguments, timeout).value_or(Lines())) {
    std::string_view line = text;
    if (!line.empty() && !absl::StrContains(text, " = ")) vnode = std::ranges::find(vnodes, text);
    if (vnode == vnodes.end() || !consume_prefix(line, "Mom = ")) continue;
    const std::string_view host = line.substr(0, line.find(','));
    if (get_first_label(host) != get_first_label(*vnode)) *vnode = host;
  }
  return vnodes;
}

// PBS's task manager gives a task no standard input, so the launcher is ssh.
Result<RunningJob> query_pbs_job(const Allocation& allocation, Duration timeout) {
  static const RE2 kUnknownJob("Unknown Job Id|Job has finished");
  static const RE2 kSlots(R"(/[^+]*\+?)");  // As in `cn1/0*4+cn2/0*4`.
  const Result<Lines> lines = run_query("qstat", {"-f", "-w", allocation.id}, timeout);
  if (!lines) return forward_error(lines);
  std::string state;
  std::string host_text;
  for (std::string_view line : *lines) {
    if (consume_prefix(line, "job_state = ")) state = line;
    if (consume_prefix(line, "exec_host = ")) host_text = line;
  }
  if (state.empty()) return make_lookup_error(allocation, *lines, kUnknownJob);
  if (state != "R") return make_state_error(allocation, state, absl::StrContains("EFX", state));
  RE2::GlobalReplace(&host_text, kSlots, "\n");
  return parse_host_list(host_text)
      .and_then([&](HostList vnodes) {
        return parse_host_list(
            fmt::format("{}", fmt::join(resolve_vnodes(std::move(vnodes), timeout), "\n")));
      })
      .map([&](HostList hosts) { return RunningJob{.id = allocation.id, .hosts = std::move(hosts)}; });
}

// The table form of `bjobs` truncates the host list. `blaunch` works only inside the job.
Result<RunningJob> query_lsf_job(const Allocation& allocation, Duration timeout) {
  static const RE2 kUnknownJob("is not found");
  static const RE2 kSlots(R"((^|:)(\d+\*)?)");  // As in `4*cn1:4*cn2`.
  const Result<Lines> lines = run_query("bjobs", {"-json", "-o", "stat exec_host", allocation.id}, timeout);
  if (!lines) return forward_error(lines);
  const nlohmann::json records = find_json_value(parse_json_output(*lines), "/RECORDS");
  if (!records.is_array() || records.empty()) return make_lookup_error(allocation, *lines, kUnknownJob);
  if (records.size() > 1) {
    return make_error(EINVAL, "{} has several elements; name one, such as {}[1]",
                      describe_allocation(allocation), allocation.id);
  }
  const std::string state = find_json_text(records[0], "/STAT");
  if (state.empty())
    return make_lookup_error(allocation, {find_json_text(records[0], "/ERROR")}, kUnknownJob);
  if (state != "RUN") return make_state_error(allocation, state, state == "DONE" || state == "EXIT");
  std::string host_text = find_json_text(records[0], "/EXEC_HOST");
  RE2::GlobalReplace(&host_text, kSlots, "\n");
  const char* current_job = std::getenv("LSB_JOBID");
  const char* current_element = std::getenv("LSB_BATCH_JID");
  const bool is_inside = (current_job != nullptr && allocation.id == current_job) ||
                         (current_element != nullptr && allocation.id == current_element);
  return parse_host_list(host_text).map([&](HostList hosts) {
    return RunningJob{.id = allocation.id,
                      .hosts = std::move(hosts),
                      .launcher_command = is_inside ? "blaunch {host}" : ""};
  });
}

Result<RunningJob> query_slurm_allocation(const Allocation& allocation, Duration timeout) {
  return query_slurm_job(allocation.id, timeout);
}

struct SchedulerRow {
  const char* option;
  const char* description;
  Result<RunningJob> (*query_job)(const Allocation&, Duration);
};

const SchedulerRow& get_scheduler_row(Scheduler scheduler) {
  // In the order of Scheduler, from kSlurm on.
  static constexpr std::array kRows = {SchedulerRow{"--slurm-job", "Slurm job", query_slurm_allocation},
                                       SchedulerRow{"--kubernetes", "the selection of pods", query_pods},
                                       SchedulerRow{"--flux-job", "Flux job", query_flux_job},
                                       SchedulerRow{"--pbs-job", "PBS job", query_pbs_job},
                                       SchedulerRow{"--lsf-job", "LSF job", query_lsf_job}};
  return kRows.at(static_cast<size_t>(scheduler) - 1);
}

}  // namespace

Result<RunningJob> query_running_job(const Allocation& allocation, Duration timeout) {
  return get_scheduler_row(allocation.scheduler).query_job(allocation, timeout);
}

AllocationState query_allocation_state(const Allocation& allocation) {
  if (allocation.scheduler == Scheduler::kSlurm) return query_slurm_allocation_state(allocation.id);
  const Result<RunningJob> job = query_running_job(allocation, kStateQueryTimeout);
  return !job && job.error().code == ENOENT ? AllocationState::kEnded : AllocationState::kActive;
}

const char* get_scheduler_option(Scheduler scheduler) { return get_scheduler_row(scheduler).option; }

std::string describe_allocation(const Allocation& allocation) {
  return fmt::format("{} {}", get_scheduler_row(allocation.scheduler).description, allocation.id);
}

std::string pin_variable(const char* variable, const std::string& command) {
  const char* value = std::getenv(variable);
  return value == nullptr ? command : fmt::format("env {}={} {}", variable, quote_for_shell(value), command);
}

}  // namespace tgfs
