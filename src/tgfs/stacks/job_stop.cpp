#include "tgfs/stacks/job_stop.h"

#include "tgfs/command/command.h"
#include "tgfs/file_tools/display.h"

namespace tgfs::stacks {
namespace {

Status send_command(client::Session& session, const std::string& control_path, std::string_view command) {
  auto file = session.open_file(control_path, O_RDWR);
  if (!file) return forward_error(file);
  const auto report = tools::write_and_parse_report(*file, command);
  if (!report) return forward_error(report);
  if (report->document.at("errors").empty()) return {};
  tools::print_problems(report->problems);
  return make_error(EIO, "'{}' was not confirmed for these ranks", command);
}

}  // namespace

Result<bool> run_with_job_stopped(client::Session& session, const std::string& session_directory,
                                  const Options& options, const std::function<void()>& take_snapshot) {
  const auto group = session.create_group(options.format_selection(options.ranks) + ":where=state=running");
  if (!group) {
    if (group.error().code != ENOENT) return forward_error(group);
    take_snapshot();  // Every rank is already stopped.
    return true;
  }
  const std::string control_path = fmt::format("{}/@all:format=json:timeout={}/ctl", *group, options.timeout);
  // The cleanup process inherits the connection, which keeps the group alive. The group's order of operations
  // puts `resume` after a `stop` that is still in progress.
  const auto cleanup = CleanupProcess::start([&] {
    return client::Session::connect(session_directory).and_then([&](client::Session&& own_session) {
      return send_command(own_session, control_path, "resume");
    });
  });
  if (!cleanup) return forward_error(cleanup);
  const Status stopped = send_command(session, control_path, "stop");
  if (!stopped) print_diagnostic(stopped.error().message);
  take_snapshot();
  return (*cleanup)->finish() && stopped;
}

}  // namespace tgfs::stacks
