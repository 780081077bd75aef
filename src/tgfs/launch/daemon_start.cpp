#include "tgfs/launch/daemon_start.h"

#include <absl/strings/strip.h>

#include <filesystem>

#include "runtime/session/session_key.h"
#include "tgfs/launch/remote_front_end.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr std::string_view kReadyPrefix = "ready ";
// The time beyond `join_timeout` for a simulation to fork its daemons.
constexpr Duration kForkTimeout = std::chrono::seconds(60);

}  // namespace

StartingDaemon::StartingDaemon(const std::string& tag, std::vector<std::string> arguments,
                               std::string_view input, const char* program_name) {
  arguments.insert(arguments.begin(), std::filesystem::path(get_tgfs_path()).replace_filename(program_name));
  process_ = start_session_process(tag, {.arguments = std::move(arguments)});
  send_input(input);
}

void StartingDaemon::send_input(std::string_view input) {
  if (process_) (*process_)->send_input(input);
}

Result<std::string> StartingDaemon::wait_until_ready(TimePoint deadline) {
  if (!process_) return forward_error(process_);
  Subprocess& process = **process_;
  if (!address_.empty()) return address_;
  const Status status = process.read_lines_until(deadline, [&](const std::string& line) {
    if (line.starts_with(kReadyPrefix)) address_ = line.substr(kReadyPrefix.size());
    messages_.emplace_back(absl::StripPrefix(absl::StripPrefix(line, "tgfsd: "), "tgfs: "));
    return !address_.empty();
  });
  if (!status) return forward_error(status);
  if (!address_.empty()) return address_;
  if (!process.is_finished()) return make_error(ETIMEDOUT, "tgfsd was not ready before the timeout");
  if (messages_.empty()) return make_error(ECHILD, "tgfsd exited before it was ready, without a message");
  return make_error(ECHILD, "{}", fmt::join(messages_, "\n"));
}

Result<std::string> start_daemon(const std::string& tag, const DaemonOptions& options) {
  StartingDaemon daemon(tag, format_daemon_arguments(options));
  return wait_for_daemon(daemon, options);
}

Result<std::string> wait_for_daemon(StartingDaemon& daemon, const DaemonOptions& options) {
  return daemon.wait_until_ready(Clock::now() + options.join_timeout + kForkTimeout);
}

Result<std::string> start_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  if (plan.has_remote_front_end()) return start_remote_front_end(session, plan);
  return start_daemon(get_session_tag(session),
                      make_local_daemon_options(session, plan, DaemonMode::kFrontEnd));
}

Result<std::string> restart_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  if (const Result<SessionKey> key = load_key(session.find_key_file()); !key) return forward_error(key);
  if (const auto peer = load_launch_record(session).find_peer(); peer && !has_saved_roster(session))
    return start_as_standby(session, plan, *peer);
  return start_front_end(session, plan).and_then([&](const std::string& address) {
    return (plan.has_remote_front_end() ? start_forwarder(session, plan) : Status()).map([&] {
      return address;
    });
  });
}

}  // namespace tgfs
