#include "tgfs/stacks/job_stop.h"

#include "base/common/process_state.h"
#include "tgfs/command/command.h"
#include "tgfs/file_tools/display.h"

namespace tgfs::stacks {
namespace {

// A node that misses `release` ends the stop by itself after this time. Two successive renewals can take
// their whole timeout before the lease of a healthy node expires.
constexpr std::string_view kLeaseDuration = "10s";
constexpr auto kRenewalInterval = std::chrono::seconds(2);
constexpr std::string_view kRenewalTimeout = "2s";

Status send_command(client::Session& session, const std::string& control_path, std::string_view command,
                    std::vector<std::string>* unconfirmed_sets = nullptr) {
  auto file = session.open_file(control_path, O_RDWR);
  if (!file) return forward_error(file);
  const auto report = tools::write_and_parse_report(*file, command);
  if (!report) return forward_error(report);
  // What the group's open missed is no member, and the snapshot names it.
  bool is_confirmed = true;
  for (const char* outcome : {"failed", "unknown"}) {
    if (report->get_members(outcome).empty()) continue;
    is_confirmed = false;
    if (unconfirmed_sets != nullptr) unconfirmed_sets->emplace_back(report->get_members(outcome));
  }
  if (is_confirmed) return {};
  tools::print_problems(report->problems);
  return make_error(EIO, "'{}' was not confirmed for these ranks", command.substr(0, command.find(' ')));
}

}  // namespace

Result<bool> run_with_job_stopped(client::Session& session, const std::string& session_directory,
                                  const Options& options, const std::function<void()>& take_snapshot,
                                  std::vector<std::string>& unconfirmed_sets) {
  const Result<std::string> group =
      options.group ? options.group->path : session.create_group(options.format_selection(options.ranks));
  if (!group) {
    if (group.error().code != ENOENT && group.error().code != EHOSTUNREACH) return forward_error(group);
    take_snapshot();  // It names the cause.
    return true;
  }
  session.share_with_children();
  const auto get_control_path = [&](std::string_view timeout) {
    return fmt::format("{}/@all:format=json:timeout={}/ctl", *group, timeout);
  };
  // The cleanup process inherits the connection, which keeps the group alive. The group's order of operations
  // puts `renew` and `release` after a `stop_for` that is still in progress.
  const auto send_from_child = [&](std::string_view timeout, std::string_view command) {
    return client::Session::connect(session_directory).and_then([&](client::Session&& own_session) {
      return send_command(own_session, get_control_path(timeout), command);
    });
  };
  // Other clients of a named group share its unnamed leases.
  const std::string lease_name =
      fmt::format("stacks-{}-{}", getpid(), Clock::now().time_since_epoch().count());
  const std::string renew_command = fmt::format("renew {} {}", kLeaseDuration, lease_name);
  Status renewed;
  const auto renew_lease = [&] {
    // The leases of a suspended tool expire, which the next `renew` or the `release` reports.
    if (is_process_stopped(getppid())) return;
    const Status status = send_from_child(kRenewalTimeout, renew_command);
    if (renewed) renewed = status;
  };
  const auto cleanup = CleanupProcess::start(
      [&] {
        return send_from_child(options.timeout, "release " + lease_name).and_then([&] { return renewed; });
      },
      {renew_lease, kRenewalInterval});
  if (!cleanup) return forward_error(cleanup);
  const Status stopped = send_command(session, get_control_path(options.timeout),
                                      fmt::format("stop_for {} {}", kLeaseDuration, lease_name));
  if (!stopped) print_diagnostic(stopped.error().message);
  take_snapshot();
  // Names the ranks that may have run meanwhile, which the cleanup process cannot pass on.
  const Status held = stopped.and_then([&] {
    return send_command(session, get_control_path(kRenewalTimeout), renew_command, &unconfirmed_sets);
  });
  if (stopped && !held) print_diagnostic(held.error().message);
  return (*cleanup)->finish() && held;
}

}  // namespace tgfs::stacks
