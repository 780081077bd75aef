// `tgfs down`, `tgfs remove`, and the hidden `tgfs agent` and `tgfs reap`.
#include "client/admin_client.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/node_removal.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

// Longer than an `up` or `down` takes with dead hosts and the default timeout.
constexpr Duration kLaunchLockTimeout = std::chrono::seconds(40);

Result<ExitStatus> convert_status(const Status& status) {
  return status.map([] { return ExitStatus::kComplete; });
}

Result<ExitStatus> run_down(const CommandContext& context, bool should_resume) {
  const Result<SessionDirectory> session = SessionDirectory::open_for_shutdown(context.session_directory);
  if (!session && session.error().code == ENOENT) return ExitStatus::kComplete;
  if (!session) return forward_error(session);
  // A full or read-only file system must not prevent the resumption of a job.
  const auto lock = session->acquire_launch_lock(kLaunchLockTimeout);
  if (!lock && lock.error().code == EBUSY) return forward_error(lock);
  const Result<StopOutcome> outcome = stop_session(*session, should_resume);
  if (!outcome) return forward_error(outcome);
  if (!outcome->unconfirmed_nodes.empty()) {
    print_diagnostic(
        fmt::format("no confirmation from {}: processes that the session stopped there may stay stopped",
                    outcome->unconfirmed_nodes));
  }
  if (!outcome->pending_nodes.empty()) print_diagnostic(explain_pending_nodes(outcome->pending_nodes));
  return get_exit_status(outcome->unconfirmed_nodes.empty() && outcome->unreached_daemons.empty());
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
  auto should_leave_stopped = std::make_shared<bool>();
  command_line
      .add_command("down", "Unmounts, ends every daemon and resumes the processes that the session stopped.",
                   [should_leave_stopped](const CommandContext& context) {
                     return run_down(context, !*should_leave_stopped);
                   })
      .add_flag("--leave-stopped", *should_leave_stopped, "Does not resume stopped processes.");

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

  auto arguments = std::make_shared<std::vector<std::string>>();
  CLI::App& reap = command_line.add_command(
      "reap", "Runs a daemon and reaps its descendants.",
      [arguments](const CommandContext& /*context*/) { return convert_status(run_reaper(*arguments)); });
  reap.group("")->add_option("COMMAND", *arguments)->required();
  reap.add_option("--tag", "Identifies the session to `tgfs down`.");
}

}  // namespace tgfs
