#include "tgfs/stacks/slurm_client.h"

#include <re2/re2.h>

#include "base/common/parsing.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/scheduler_query.h"
#include "tgfs/launch/slurm_job.h"
#include "tgfs/remote/address.h"
#include "tgfs/stacks/stacks_command.h"

namespace tgfs::stacks {
namespace {

constexpr const char* kCommandName = "query-slurm";
// Of a login and two calls of squeue.
constexpr Duration kRemoteTimeout = 3 * kStateQueryTimeout;

// Returns the `--slurm-job` of the session, or an empty string.
std::string load_session_job(const std::string& session_directory) {
  const Result<SessionDirectory> directory = SessionDirectory::open(session_directory);
  const std::optional<LaunchPlan> plan = directory ? load_launch_record(*directory).plan : std::nullopt;
  return plan ? plan->remote.get_slurm_job() : "";
}

SlurmRun query_slurm_run(const std::string& job) {
  using enum SlurmRun::State;
  static const re2::LazyRE2 final_state{"CANCELLED|COMPLETED|DEADLINE|PREEMPTED|TIMEOUT"};
  static const re2::LazyRE2 failed_state{"BOOT_FAIL|FAILED|NODE_FAIL|OUT_OF_MEMORY"};
  const Result<RunningJob> run = query_slurm_job(job, kStateQueryTimeout);
  if (run) return {job, kRunning, run->start_time};
  const auto state = run.error().code == EINVAL ? query_job_state(job) : forward_error(run);
  if (!state) return {job, state.error().code == ENOENT ? kEnded : kUnknown};
  if (RE2::FullMatch(*state, *final_state)) return {job, kEnded};
  if (RE2::FullMatch(*state, *failed_state)) return {.job = job, .state = kEnded, .has_failed = true};
  if (*state == "PENDING" || *state == "SPECIAL_EXIT" || *state == "EXPEDITING" ||
      state->starts_with("REQUEUE"))
    return {job, kPending};
  return {job, *state == "SUSPENDED" || *state == "STOPPED" ? kSuspended : kChanging};
}

std::optional<Duration> query_step_accounting(const std::string& job) {
  // `tgfs up` and the other tools have steps too. A step that still runs ends at `Unknown`.
  static const re2::LazyRE2 ended_step{R"(\d+\.\d+\|(\d+)\|(.*))"};
  const auto lines = run_query(
      "env SLURM_TIME_FORMAT=%s sacct",
      {"--noheader", "--parsable2", "--jobs=" + job, "--format=JobIDRaw,End,JobName"}, kStateQueryTimeout);
  std::optional<time_t> latest_time;
  for (const std::string& line : lines.value_or(std::vector<std::string>())) {
    time_t time = 0;
    if (std::string name; RE2::FullMatch(line, *ended_step, &time, &name) && name != "tgfs")
      latest_time = std::max(latest_time.value_or(time), time);
  }
  if (!latest_time) return std::nullopt;
  // Slurm rounds down to seconds.
  return std::chrono::seconds(std::max<time_t>(std::time(nullptr) - *latest_time - 1, 0));
}

nlohmann::json answer_request(const std::string& session_directory, const std::string& kind,
                              const std::string& job) {
  if (kind == "session") return {{"job", load_session_job(session_directory)}};
  if (kind == "run") {
    const SlurmRun run = query_slurm_run(job);
    return {{"state", run.state}, {"start_time", run.start_time}, {"has_failed", run.has_failed}};
  }
  const std::optional<Duration> duration = query_step_accounting(job);
  return {{"ticks", duration ? nlohmann::json(duration->count()) : nlohmann::json()}};
}

}  // namespace

nlohmann::json SlurmClient::run_request(const std::string& kind, const std::string& job) const {
  const auto commands =
      remote::list_remote_commands(resolve_session_path(session_directory_), {kCommandName, kind, job});
  if (!commands) return answer_request(session_directory_, kind, job);
  for (const remote::GatewayCommand& command : *commands) {
    const auto lines = run_query("env", command.arguments, kRemoteTimeout);
    if (nlohmann::json answer = parse_json_output(lines.value_or(std::vector<std::string>()));
        answer.is_object())
      return answer;
  }
  return nullptr;
}

std::optional<std::string> SlurmClient::query_session_job() const {
  const nlohmann::json answer = run_request("session", "");
  return answer.contains("job") ? std::optional<std::string>(answer.at("job")) : std::nullopt;
}

SlurmRun SlurmClient::query_run(const std::string& job) const {
  const nlohmann::json answer = run_request("run", job);
  if (!answer.contains("state")) return {job};
  return {job, answer.at("state"), answer.at("start_time"), answer.at("has_failed")};
}

std::optional<Duration> SlurmClient::query_time_since_step_end(const std::string& job) const {
  const nlohmann::json ticks = find_json_value(run_request("steps", job), "/ticks");
  return ticks.is_number() ? std::optional(Duration(ticks.get<Duration::rep>())) : std::nullopt;
}

}  // namespace tgfs::stacks

void tgfs::add_slurm_query_command(CommandLine& command_line) {
  const auto request = std::make_shared<std::pair<std::string, std::string>>();
  CLI::App& command = command_line.add_command(
      stacks::kCommandName, "Answers a question of a remote `tgfs watch`.",
      [request](const CommandContext& context) {
        const nlohmann::json answer =
            stacks::answer_request(context.session_directory, request->first, request->second);
        return write_output('\n' + answer.dump() + '\n').map([] { return ExitStatus::kComplete; });
      });
  command.group("");
  command.add_option("KIND", request->first, "The question.")
      ->required()
      ->check(CLI::IsMember({"session", "run", "steps"}));
  command.add_option("JOB", request->second, "The Slurm job's ID.");
}
