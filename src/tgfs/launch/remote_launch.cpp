#include "tgfs/launch/remote_launch.h"

#include <set>

#include "base/sets/balanced_tree.h"
#include "runtime/session/session_key.h"
#include "tgfs/command/command.h"
#include "tgfs/command/progress_line.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/login_launcher.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/srun_launcher.h"

namespace tgfs {
namespace {

// The time for a parent to connect to a daemon that has joined.
constexpr Duration kAttachTimeout = std::chrono::seconds(4);

struct LaunchOutcome {
  size_t report_count = 0;
  size_t relay_count = 0;
  size_t node_count = 0;
  HostList started_hosts;
  HostList hosts_without_relay;  // Those whose node server started.
  MessagesByName errors;
  MessagesByName warnings;
  std::map<std::string, std::string> host_ids;

  void add_report(const HostReport& report) {
    ++report_count;
    if (!report.host_id.empty()) host_ids[report.host] = report.host_id;
    node_count += report.error.empty() ? 1 : 0;
    relay_count += report.has_relay ? 1 : 0;
    if (report.error.empty()) started_hosts.push_back(report.host);
    if (report.error.empty() && !report.has_relay) hosts_without_relay.push_back(report.host);
    if (!report.error.empty()) errors[report.host] = report.error;
    if (!report.warning.empty()) warnings[report.host] = report.warning;
  }
};

Status run_agents(const SessionDirectory& session, SessionKind kind, const AgentRequest& request,
                  const ReportHandler& on_report) {
  return kind == SessionKind::kLogin ? launch_with_logins(request, on_report)
                                     : launch_with_srun(session, request, on_report);
}

// Under ssh, the hosts that launch others run the relays. Where such a host was slow or offline, or the front
// end had to reach the hosts itself, these can be too few for the fan-out.
Status start_missing_relays(AgentRequest request, LaunchOutcome& outcome) {
  const size_t required_count = count_inner_vertices(outcome.node_count, request.fan_out);
  if (outcome.relay_count >= required_count) return {};
  request.node_arguments.clear();
  request.delegated_hosts =
      choose_relay_hosts(outcome.hosts_without_relay, required_count - outcome.relay_count);
  return launch_with_logins(
      request, [&](const HostReport& report) { outcome.relay_count += report.has_relay ? 1 : 0; });
}

Result<LaunchOutcome> run_launcher(const SessionDirectory& session, const LaunchPlan& plan,
                                   const std::string& join_address) {
  const Result<SessionKey> key = load_key(session.find_key_file());
  if (!key) return forward_error(key);
  const auto format_arguments = [&](DaemonMode mode) {
    DaemonOptions options = make_daemon_options(plan, mode);
    options.join_address = join_address;
    options.key_file = "-";
    return format_daemon_arguments(options);
  };
  const bool has_logins = plan.kind == SessionKind::kLogin;
  const size_t relay_count =
      has_logins && plan.remote.has_login_tree() ? 0 : count_inner_vertices(plan.hosts.size(), plan.fan_out);
  const LaunchRecord record = load_launch_record(session);
  const AgentRequest request{.session_tag = record.session_id,
                             .previous_session_tag = record.previous_session_id,
                             .key_text = format_key(*key),
                             .join_address = join_address,
                             .node_arguments = format_arguments(DaemonMode::kNode),
                             .relay_arguments = format_arguments(DaemonMode::kRelay),
                             .remote = plan.remote,
                             .fan_out = plan.fan_out,
                             .timeout = plan.timeout,
                             .delegated_hosts = plan.hosts,
                             .relay_hosts = choose_relay_hosts(plan.hosts, relay_count)};
  LaunchOutcome outcome;
  const ProgressLine progress;
  const ReportHandler on_report = [&](const HostReport& report) {
    outcome.add_report(report);
    progress.show_text(fmt::format("waiting for {} of {} hosts", plan.hosts.size() - outcome.report_count,
                                   plan.hosts.size()));
  };
  Status launched = run_agents(session, plan.kind, request, on_report);
  if (launched && has_logins) launched = start_missing_relays(request, outcome);
  if (!launched) return forward_error(launched);
  return outcome;
}

MessagesByName find_aliases(const HostList& hosts, const std::map<std::string, std::string>& host_ids) {
  MessagesByName aliases;
  std::map<std::string_view, std::string_view> first_names;
  for (const std::string& host : hosts) {
    const auto id = host_ids.find(host);
    if (id == host_ids.end()) continue;
    if (const auto [first, is_new] = first_names.try_emplace(id->second, host); !is_new)
      aliases[host] = fmt::format("the same host as {}", first->second);
  }
  return aliases;
}

std::string explain_unattached_node(const DaemonStatus& node) {
  return fmt::format(
      "joined, but {} cannot connect to it ({}); allow TCP connections between the hosts' unprivileged "
      "ports, or choose another network with --network",
      node.parent, node.reason);
}

}  // namespace

Result<RemoteStart> start_remote_daemons(const SessionDirectory& session, const LaunchPlan& plan,
                                         const std::string& join_address) {
  const LaunchRecord previous = load_launch_record(session);
  const Status cleared =
      previous.launch_timeout
          ? update_launch_record(session, [](LaunchRecord& record) { record.launch_timeout.reset(); })
          : Status();
  Result<LaunchOutcome> outcome = cleared.and_then([&] { return run_launcher(session, plan, join_address); });
  if (!outcome) return forward_error(outcome);
  std::set<std::string> started_hosts(previous.started_hosts.begin(), previous.started_hosts.end());
  // Of two names of one host, the one stays that may have stopped processes.
  HostList hosts = plan.hosts;
  std::stable_partition(hosts.begin(), hosts.end(),
                        [&](const std::string& host) { return started_hosts.contains(host); });
  started_hosts.insert(outcome->started_hosts.begin(), outcome->started_hosts.end());
  const Status saved = update_launch_record(session, [&](LaunchRecord& record) {
    record.launch_timeout = plan.timeout;
    record.started_hosts = {started_hosts.begin(), started_hosts.end()};
  });
  if (!saved) return forward_error(saved);
  // The step must survive an orderly shutdown of this host.
  if (plan.kind == SessionKind::kSrun && plan.remote.has_allocation() && !plan.standby_host.empty())
    release_job_steps(previous.session_id);
  if (!outcome->warnings.empty()) print_diagnostic("warning:" + format_messages(outcome->warnings));

  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client) return forward_error(client);
  const auto topology =
      wait_until_up(*client, outcome->node_count + outcome->relay_count, {.stall_timeout = kAttachTimeout})
          .and_then([&](bool /*is_complete*/) { return client->get_topology(); });
  if (!topology) return forward_error(topology);
  for (const DaemonStatus& daemon : *topology) {
    if (daemon.identity.role != Role::kNode) continue;
    if (daemon.health == Health::kUp) {
      outcome->errors.erase(daemon.identity.name);
    } else {
      outcome->errors.emplace(daemon.identity.name, explain_unattached_node(daemon));
    }
  }
  return RemoteStart{outcome->errors, find_aliases(hosts, outcome->host_ids)};
}

Result<RemoteStop> stop_remote_daemons(const SessionDirectory& session, const LaunchRecord& record,
                                       const std::string& fingerprint, HostList hosts, StopPolicy stop_policy,
                                       Duration timeout) {
  const LaunchPlan plan = record.plan.value_or(LaunchPlan{});
  const AgentRequest request{.should_stop = true,
                             .stop_policy = stop_policy,
                             .session_tag = record.session_id,
                             .previous_session_tag = record.previous_session_id,
                             .fingerprint = fingerprint,
                             .remote = plan.remote,
                             .fan_out = plan.fan_out,
                             .timeout = timeout,
                             .delegated_hosts = std::move(hosts)};
  RemoteStop outcome;
  MessagesByName& errors = outcome.errors;
  for (const std::string& host : request.delegated_hosts) errors[host] = "no report";
  return run_agents(session, plan.kind, request,
                    [&](const HostReport& report) {
                      errors[report.host] = report.error;
                      if (report.was_reached && report.error.empty()) errors.erase(report.host);
                      if (!report.unresolved_paths.empty())
                        outcome.unresolved_paths[report.host] = report.unresolved_paths;
                    })
      .map([&] { return outcome; });
}

}  // namespace tgfs
