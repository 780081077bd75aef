#include "tgfs/launch/session_repair.h"

#include "base/common/host_name.h"
#include "provider/process/polling.h"
#include "runtime/session/dead_mount.h"
#include "runtime/session/mount_table.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/remote_front_end.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
// The time in which the supervisor replaces its own mount.
constexpr Duration kMountReplacementTimeout = std::chrono::seconds(1);
// The time in which a standby that has the state learns its witnesses.
constexpr Duration kStandbyTimeout = std::chrono::seconds(10);

Result<Counters> probe_counters(const SessionDirectory& session) {
  return AdminClient::connect(session.get_path()).and_then([](AdminClient client) {
    return client.get_counters(kProbeTimeout);
  });
}

Status restart_mount(const SessionDirectory& session, const std::string& mount_point) {
  if (process::wait_until(kMountReplacementTimeout,
                          [&] { return std::ranges::count(list_crashed_mounts(session), mount_point) == 0; }))
    return {};
  const DaemonOptions options{.mode = DaemonMode::kMount,
                              .should_detach = true,
                              .session_directory = session.get_path(),
                              .mount_point = mount_point};
  return remove_dead_mount(mount_point)
      .and_then([&] { return start_daemon(get_session_tag(session), options); })
      .map([](const std::string& /*path*/) {});
}

size_t count_ready_front_ends(const SessionDirectory& session) {
  return std::ranges::count_if(load_launch_record(session).front_ends,
                               [](const RemoteFrontEnd& front_end) { return !front_end.address.empty(); });
}

Result<MessagesByName> restart_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                       AdminClient& client) {
  const auto topology = client.get_topology();
  if (!topology) return forward_error(topology);
  const std::string& address = topology->front().identity.address;
  const size_t previous_count = count_ready_front_ends(session);
  // Otherwise this directory has the standby.
  if (plan.has_remote_front_end() || address == session.load_state(SavedState::kAddress)) {
    Result<MessagesByName> failures = start_standby(session, plan, address);
    if (!failures || !failures->empty()) return failures;
  }
  // The forwarder's successor knows both front ends.
  if (const std::optional<pid_t> pid = session.find_front_end_pid();
      pid && plan.has_remote_front_end() && session.find_supervisor_pid() &&
      count_ready_front_ends(session) > previous_count)
    kill_session_process(get_session_tag(session), *pid);
  // Without a daemon there is no witness, and nothing to take over.
  const auto is_settled = [](const Counters& counters) {
    return has_standby(counters) || get_health_counts(counters, Role::kNode).up_count == 0;
  };
  if (process::wait_until(kStandbyTimeout, [&] { return client.get_counters().map(is_settled) == true; }))
    return {};
  return MessagesByName{{kStandbyName, "has no contact with the front end"}};
}

}  // namespace

std::vector<MissingDaemon> find_missing_daemons(const Result<SessionDirectory>& session,
                                                const Counters& counters) {
  std::vector<MissingDaemon> daemons;
  const LaunchRecord record = session.map(load_launch_record).value_or(LaunchRecord{});
  const std::string planned_host = record.plan && !record.is_standby_removed ? record.plan->standby_host : "";
  const std::optional<RemoteFrontEnd> peer = record.find_peer();
  // Before the first join, a standby has no witness, and nothing to take over.
  const bool is_idle = get_health_counts(counters, Role::kNode).up_count == 0 &&
                       (peer || planned_host.empty()) && record.started_hosts.empty();
  if (!is_idle && (has_lost_standby(counters) || (!planned_host.empty() && !has_standby(counters)))) {
    daemons.push_back(
        {kStandbyName, "front_end", peer ? peer->host : planned_host,
         fmt::format("no front end can take over; start it again{}, or give it up with `tgfs remove {}`",
                     planned_host.empty() ? "" : " with `tgfs up`", kStandbyName)});
  }
  if (!session) return daemons;
  for (const std::string& mount_point : list_crashed_mounts(*session)) {
    daemons.push_back({"mount", "mount", get_host_name(),
                       fmt::format("the process of {} has crashed; replace it with `tgfs up`", mount_point),
                       mount_point});
  }
  return daemons;
}

bool has_missing_daemons(const SessionDirectory& session) {
  const Result<Counters> counters = probe_counters(session);
  return counters ? !find_missing_daemons(session, *counters).empty()
                  : session.has_state(SavedState::kForwarded);
}

Status start_missing_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  if (!plan.has_remote_front_end() || probe_counters(session)) return {};
  return start_remote_front_end(session, plan).map([](const std::string& /*address*/) {});
}

Result<MessagesByName> start_missing_daemons(const SessionDirectory& session, const LaunchPlan& plan) {
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  const Result<Counters> counters = client.and_then([](AdminClient& value) { return value.get_counters(); });
  if (!counters) return forward_error(counters);
  MessagesByName failures;
  for (const MissingDaemon& daemon : find_missing_daemons(session, *counters)) {
    if (daemon.mount_point.empty()) {
      Result<MessagesByName> standby_failures = restart_standby(session, plan, *client);
      if (!standby_failures) return standby_failures;
      failures.merge(*standby_failures);
    } else if (const Status status = restart_mount(session, daemon.mount_point); !status) {
      failures[daemon.name] = status.error().message;
    }
  }
  return failures;
}

}  // namespace tgfs
