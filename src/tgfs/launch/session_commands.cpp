// `tgfs down`, `tgfs remove`, and the hidden subcommands that `tgfs up` runs.
#include "client/admin_client.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/node_removal.h"
#include "tgfs/launch/remote_front_end.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

// Longer than an `up` or `down` takes with dead hosts and the default timeout.
constexpr Duration kLaunchLockTimeout = std::chrono::seconds(40);

Result<ExitStatus> convert_status(const Status& status) {
  return status.map([] { return ExitStatus::kComplete; });
}

Result<ExitStatus> run_down(const CommandContext& context, StopPolicy stop_policy) {
  const Result<SessionDirectory> session = SessionDirectory::open_for_shutdown(context.session_directory);
  if (!session && session.error().code == ENOENT) return ExitStatus::kComplete;
  if (!session) return forward_error(session);
  // A full or read-only file system must not prevent the resumption of a job.
  const auto lock = session->acquire_launch_lock(kLaunchLockTimeout);
  if (!lock && lock.error().code == EBUSY) return forward_error(lock);
  const Result<StopOutcome> outcome = stop_session(*session, stop_policy);
  if (!outcome) return forward_error(outcome);
  if (!outcome->unconfirmed_nodes.empty()) {
    print_diagnostic(
        fmt::format("no confirmation from {}: processes that the session stopped there may stay stopped",
                    outcome->unconfirmed_nodes));
  }
  if (!outcome->pending_nodes.empty()) print_diagnostic(explain_pending_nodes(outcome->pending_nodes));
  if (!outcome->unreached_front_ends.empty() && session->has_state(SavedState::kLaunchRecord)) {
    print_diagnostic(
        fmt::format("run `tgfs down` again when {} is reachable, or give it up with `tgfs remove {}`",
                    outcome->unreached_front_ends, kStandbyName));
  }
  const bool is_resolved = outcome->unresolved_paths.empty() && outcome->unresolved_nodes.empty();
  if (!is_resolved) print_diagnostic(explain_unresolved_stops(*outcome));
  return get_exit_status(is_resolved && outcome->unconfirmed_nodes.empty() &&
                         outcome->unreached_daemons.empty() && outcome->unreached_front_ends.empty());
}

Result<ExitStatus> run_remove(const CommandContext& context, const std::string& names) {
  const Result<SessionDirectory> session = SessionDirectory::open_for_shutdown(context.session_directory);
  if (!session) {
    // The client's error says how to start a session.
    const Result<AdminClient> client = AdminClient::connect(context.session_directory);
    return client ? forward_error(session) : forward_error(client);
  }
  const auto lock = session->acquire_launch_lock(kLaunchLockTimeout);
  if (!lock) return forward_error(lock);
  return convert_status(remove_daemons(*session, names));
}

}  // namespace

void add_session_commands(CommandLine& command_line) {
  auto stop_policy = std::make_shared<StopPolicy>(StopPolicy::kResumeProven);
  CLI::App& down = command_line.add_command(
      "down", "Unmounts, ends every daemon and resumes the processes that the session stopped.",
      [stop_policy](const CommandContext& context) { return run_down(context, *stop_policy); });
  const auto add_policy_flag = [&](const char* name, StopPolicy policy, const char* description) {
    return down.add_flag_callback(
        name, [stop_policy, policy] { *stop_policy = policy; }, description);
  };
  add_policy_flag("--leave-stopped", StopPolicy::kLeaveStopped, "Does not resume the processes of a `stop`.")
      ->excludes(add_policy_flag("--resume", StopPolicy::kResumeUnproven,
                                 "Also resumes those whose stop may by now be another program's."));

  auto names = std::make_shared<std::string>();
  command_line
      .add_command("remove", "Takes dead nodes off the roster.",
                   [names](const CommandContext& context) { return run_remove(context, *names); })
      .add_option("SET", *names, "The daemons, such as cn[003,017].")
      ->required();

  command_line
      .add_command("agent", "Starts one host's daemons for a launcher.",
                   [](const CommandContext& /*context*/) { return convert_status(run_agent()); })
      .group("");

  command_line
      .add_command("forward", "Connects the session's socket to its front end on another host.",
                   [](const CommandContext& context) {
                     return convert_status(
                         SessionDirectory::open(context.session_directory).map(run_forwarding_tunnel));
                   })
      .group("");

  auto arguments = std::make_shared<std::vector<std::string>>();
  CLI::App& reap = command_line.add_command(
      "reap", "Runs a daemon and reaps its descendants.",
      [arguments](const CommandContext& /*context*/) { return convert_status(run_reaper(*arguments)); });
  reap.group("")->add_option("COMMAND", *arguments)->required();
  reap.add_option("--tag", "Identifies the session to `tgfs down`.");
  command_line
      .add_command(
          "hold", "Runs a launcher's command until the session ends.",
          [arguments](const CommandContext& /*context*/) { return convert_status(run_holder(*arguments)); })
      .group("")
      ->add_option("COMMAND", *arguments)
      ->required();
}

}  // namespace tgfs
