// `tgfs down`, `tgfs remove`, and the hidden `tgfs agent` and `tgfs reap`.
#include "client/admin_client.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

Result<ExitStatus> convert_status(const Status& status) {
  return status.map([] { return ExitStatus::kComplete; });
}

Result<ExitStatus> run_down(const CommandContext& context, bool should_resume) {
  const Result<SessionDirectory> session = SessionDirectory::open(context.session_directory);
  if (!session && session.error().code == ENOENT) return ExitStatus::kComplete;
  if (!session) return forward_error(session);
  const Result<std::string> unconfirmed_nodes = stop_session(*session, should_resume);
  if (!unconfirmed_nodes) return forward_error(unconfirmed_nodes);
  if (!unconfirmed_nodes->empty()) {
    print_diagnostic(
        fmt::format("no confirmation from {}: processes that the session stopped there may stay stopped",
                    *unconfirmed_nodes));
  }
  return get_exit_status(unconfirmed_nodes->empty());
}

Result<ExitStatus> run_remove(const CommandContext& context, const std::string& names) {
  Result<AdminClient> client = AdminClient::connect(context.session_directory);
  if (!client) return forward_error(client);
  const Result<SessionDirectory> session = SessionDirectory::open(context.session_directory);
  if (!session) return forward_error(session);
  return convert_status(remove_daemons(*session, *client, names));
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
  command_line
      .add_command(
          "reap", "Runs a daemon and reaps its descendants.",
          [arguments](const CommandContext& /*context*/) { return convert_status(run_reaper(*arguments)); })
      .group("")
      ->add_option("COMMAND", *arguments)
      ->required();
}

}  // namespace tgfs
