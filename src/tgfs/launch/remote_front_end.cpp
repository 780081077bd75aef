#include "tgfs/launch/remote_front_end.h"

#include <sys/prctl.h>

#include <csignal>
#include <filesystem>

#include "tgfs/command/command.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/login_launcher.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/remote/gateway.h"
#include "tgfs/remote/tunnel.h"

namespace tgfs {
namespace {

// A batch scheduler's launcher reaches only the job's nodes, and need not carry binary data.
RemoteSettings get_front_end_settings(const LaunchPlan& plan) {
  RemoteSettings remote = plan.remote;
  if (remote.has_allocation() && remote.allocation.scheduler != Scheduler::kKubernetes) {
    remote.launcher_command.clear();
    remote.is_login_held = false;
  }
  return remote;
}

Result<HostReport> run_front_end_agent(const SessionDirectory& session, const LaunchPlan& plan,
                                       const std::string& host, AgentRequest request) {
  request.session_tag = get_agent_tag(session);
  request.remote = get_front_end_settings(plan);
  request.fan_out = plan.fan_out;
  request.delegated_hosts = {host};
  HostReport report;
  return launch_with_logins(request, [&](const HostReport& value) { report = value; }).map([&] {
    return report;
  });
}

// Adds the front end to the record first, so that `tgfs down` visits its host after any interruption.
Result<std::string> launch_front_end(const SessionDirectory& session, const LaunchPlan& plan, size_t index,
                                     const RemoteFrontEnd& front_end, FrontEndRequest request) {
  const Result<SessionKey> key = load_key(session.find_key_file());
  if (!key) return forward_error(key);
  const auto save_entry = [&](const RemoteFrontEnd& entry) {
    return update_launch_record(session, [&](LaunchRecord& record) {
      record.front_ends.resize(std::max(record.front_ends.size(), index + 1));
      record.front_ends[index] = entry;
    });
  };
  request.directory = front_end.directory;
  const Result<HostReport> report = save_entry(front_end).and_then([&] {
    return run_front_end_agent(session, plan, front_end.host,
                               {.key_text = format_key(*key), .timeout = plan.timeout, .front_end = request});
  });
  if (!report) return forward_error(report);
  if (!report->error.empty())
    return make_error(EHOSTUNREACH, "cannot start a front end on {}: {}", front_end.host, report->error);
  return save_entry(report->front_end).map([&] { return report->front_end.address; });
}

Result<std::string> launch_primary(const SessionDirectory& session, const LaunchPlan& plan) {
  DaemonOptions options = make_daemon_options(plan, DaemonMode::kFrontEnd);
  options.should_restart = plan.should_restart;
  options.listen_address = plan.listen_address;
  if (const std::vector<RemoteFrontEnd> saved = load_launch_record(session).front_ends;
      !saved.empty() && !saved.front().address.empty()) {
    return launch_front_end(session, plan, 0, saved.front(),
                            {.arguments = format_daemon_arguments(options), .is_continuation = true});
  }
  if (const Result<SessionKey> key = load_or_create_key(session.get_key_path()); !key)
    return forward_error(key);
  options.expected_nodes = plan.hosts;
  std::vector<std::string> messages;
  for (const std::string& host : plan.front_end_hosts) {
    Result<std::string> address =
        launch_front_end(session, plan, 0, {.host = host}, {.arguments = format_daemon_arguments(options)});
    if (address || address.error().code != EHOSTUNREACH) return address;
    messages.push_back(address.error().message);
  }
  return make_error(EHOSTUNREACH, "{}", fmt::join(messages, "\n"));
}

std::vector<remote::Endpoint> list_gateway_endpoints(const LaunchRecord& record) {
  const RemoteSettings settings = get_front_end_settings(record.plan.value_or(LaunchPlan{}));
  const std::string name_option = fmt::format("--name={:016x}", remote::generate_id());
  std::vector<remote::Endpoint> endpoints;
  for (const RemoteFrontEnd& front_end : record.front_ends) {
    if (front_end.address.empty()) continue;
    const std::vector<std::string> command = {front_end.tgfs_path, "gateway",
                                              "--session=" + front_end.directory, name_option};
    endpoints.push_back(remote::create_command_endpoint(
        {front_end.host, build_login_arguments(settings, front_end.host, command, remote::LoginKind::kTunnel),
         build_login_arguments(settings, front_end.host, command, remote::LoginKind::kDirectTunnel)}));
  }
  return endpoints;
}

}  // namespace

Result<std::string> start_remote_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  return launch_primary(session, plan).and_then([&](const std::string& address) {
    return session.save_state(SavedState::kAddress, address).map([&] { return address; });
  });
}

Result<MessagesByName> start_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const std::string& address) {
  if (plan.standby_host.empty()) return {};
  DaemonOptions options = make_daemon_options(plan, DaemonMode::kFrontEnd);
  options.should_restart = true;
  options.primary_address = address;
  options.key_file = "-";
  FrontEndRequest request{.arguments = format_daemon_arguments(options)};
  // With it, `tgfs down` on that host logs in to the nodes that do not confirm.
  if (!plan.has_remote_front_end()) request.record = encode_launch_record(load_launch_record(session));
  const Result<std::string> started = launch_front_end(session, plan, plan.has_remote_front_end() ? 1 : 0,
                                                       {plan.standby_host, plan.standby_directory}, request);
  if (started) return {};
  if (started.error().code != EHOSTUNREACH) return forward_error(started);
  return MessagesByName{{"standby", started.error().message}};
}

Status start_forwarder(const SessionDirectory& session, const LaunchPlan& plan) {
  const DaemonOptions options{.mode = DaemonMode::kFrontEnd,
                              .should_detach = true,
                              .session_directory = session.get_path(),
                              .memory_budget_mib = plan.memory_budget_mib,
                              .should_restart = plan.should_restart,
                              .is_forwarder = true,
                              .mount_point = plan.mount_point};
  return update_launch_record(session,
                              [](LaunchRecord& record) {
                                std::error_code error;
                                record.working_directory = std::filesystem::current_path(error);
                              })
      .and_then([&] { return session.save_state(SavedState::kForwarded, ""); })
      .and_then([&] {
        return StartingDaemon(get_session_tag(session), format_daemon_arguments(options))
            .wait_until_ready(Clock::now() + plan.timeout);
      })
      .map([](const std::string& /*path*/) {});
}

Status stop_remote_front_ends(const SessionDirectory& session, const LaunchRecord& record,
                              const std::set<std::string>& visited_hosts) {
  for (const RemoteFrontEnd& front_end : record.front_ends) {
    // Every agent clears the directory that an agent has chosen.
    if (!record.plan || (visited_hosts.contains(front_end.host) && record.plan->standby_directory.empty()))
      continue;
    const Result<HostReport> report =
        run_front_end_agent(session, *record.plan, front_end.host,
                            {.should_stop = true,
                             .timeout = kStopTimeout,
                             .front_end = FrontEndRequest{.directory = front_end.directory}});
    if (!report) return forward_error(report);
    if (!report->error.empty() && !front_end.address.empty() && front_end.host == record.plan->standby_host)
      print_diagnostic(fmt::format("the standby on {} may remain: {}", front_end.host, report->error));
  }
  return {};
}

void run_forwarding_tunnel(const SessionDirectory& session) {
  prctl(PR_SET_NAME, "tgfs-forward");
  std::signal(SIGPIPE, SIG_IGN);
  const LaunchRecord record = load_launch_record(session);
  std::ignore = chdir(record.working_directory.c_str());
  remote::run_tunnel(list_gateway_endpoints(record), STDIN_FILENO);
}

}  // namespace tgfs
