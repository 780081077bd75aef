#include "tgfs/launch/session_stop.h"

#include <set>

#include "base/common/lines.h"
#include "base/sets/name_set.h"
#include "runtime/session/dead_mount.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/exit_delivery.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

// A front end that does not answer within this time is replaced.
constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kReattachTimeout = std::chrono::seconds(2);
constexpr Duration kShutdownTimeout = std::chrono::seconds(15);

struct ShutdownOutcome {
  std::set<std::string> joined_nodes;
  HostList unconfirmed_nodes;
  std::vector<DaemonIdentity> unconfirmed_daemons;  // No relay confirms.
};

bool has_joined(const DaemonStatus& daemon) {
  return daemon.identity.role != Role::kFrontEnd && daemon.identity.incarnation != 0;
}

// A removed node cannot confirm the shutdown, and may have stopped processes before it died.
void add_removed_nodes(std::string_view names, ShutdownOutcome& outcome) {
  for (const std::string_view name : split_fields(names, '\n')) {
    if (outcome.joined_nodes.emplace(name).second) outcome.unconfirmed_nodes.emplace_back(name);
  }
}

// Ends the daemons through the tree. With `should_wait`, first lets those that were out of contact come up.
Result<ShutdownOutcome> request_shutdown(const SessionDirectory& session, bool should_resume,
                                         bool should_wait) {
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client) return forward_error(client);
  const auto topology = client->get_topology(kProbeTimeout);
  if (!topology) return forward_error(topology);

  ShutdownOutcome outcome;
  size_t joined_daemon_count = 0;
  for (const DaemonStatus& daemon : *topology) {
    if (!has_joined(daemon)) continue;
    ++joined_daemon_count;
    if (daemon.identity.role == Role::kNode) outcome.joined_nodes.insert(daemon.identity.name);
  }
  if (should_wait)
    std::ignore = wait_until_up(*client, joined_daemon_count, {.stall_timeout = kReattachTimeout});

  const Result<std::string> unconfirmed_text = client->shut_down(should_resume, kShutdownTimeout);
  if (!unconfirmed_text) return forward_error(unconfirmed_text);
  if (const Result<NameSet> unconfirmed = NameSet::parse(*unconfirmed_text)) {
    std::ranges::copy_if(outcome.joined_nodes, std::back_inserter(outcome.unconfirmed_nodes),
                         [&](const std::string& name) { return unconfirmed->contains(name); });
    for (const DaemonStatus& daemon : *topology) {
      if (has_joined(daemon) &&
          (daemon.identity.role == Role::kRelay || unconfirmed->contains(daemon.identity.name)))
        outcome.unconfirmed_daemons.push_back(daemon.identity);
    }
  }
  return outcome;
}

// Only a front end can reach the daemons on other hosts, and make node servers resume their processes.
Result<ShutdownOutcome> shut_down_with_new_front_end(const SessionDirectory& session, LaunchPlan plan,
                                                     bool should_resume) {
  kill_front_end(session);
  if (const Status removed = remove_stale_mount(session); !removed) return forward_error(removed);
  if (plan.kind == SessionKind::kSimulated || !has_saved_roster(session)) return ShutdownOutcome{};
  plan.mount_point.clear();
  return start_front_end(session, plan).and_then([&](const std::string& /*address*/) {
    return request_shutdown(session, should_resume, /*should_wait=*/true);
  });
}

// A host that never joined is probably dead, and would cost a timeout.
HostList select_joined_hosts(HostList hosts, const Result<ShutdownOutcome>& outcome) {
  if (outcome)
    std::erase_if(hosts, [&](const std::string& host) { return !outcome->joined_nodes.contains(host); });
  return hosts;
}

Result<SessionKey> load_session_key(const SessionDirectory& session) {
  const Result<SessionKey> key = load_key(session.get_key_path());
  return key ? key : session.load_state(SavedState::kKeyFile).and_then(load_key);
}

}  // namespace

Result<std::string> stop_session(const SessionDirectory& session, bool should_resume) {
  const std::optional<LaunchPlan> saved_plan = load_plan(session);
  const LaunchPlan plan = saved_plan.value_or(LaunchPlan{});
  const std::string tag = get_session_tag(session);
  // The front end clears the state when it shuts down.
  const std::string removed_nodes = session.load_state(SavedState::kRemovedNodes).value_or("");
  const Result<SessionKey> key = load_session_key(session);
  const bool was_any_stopped = continue_session_processes(tag);
  Result<ShutdownOutcome> outcome =
      request_shutdown(session, should_resume, was_any_stopped && plan.kind != SessionKind::kSimulated);
  if (!outcome) {
    if (const Status status = check_front_end_is_local(session); !status) return forward_error(status);
    outcome = shut_down_with_new_front_end(session, plan, should_resume);
  }
  if (outcome) add_removed_nodes(removed_nodes, *outcome);

  kill_front_end(session);
  // Each step runs even if an earlier one has failed.
  for (const Status& status :
       {remove_stale_mount(session),
        stop_remote_daemons(session, plan, select_joined_hosts(plan.hosts, outcome), should_resume),
        end_session_on_host(tag, should_resume)}) {
    if (!status) return forward_error(status);
  }
  session.clear_state();
  remove_plan(session);
  if (!outcome) {
    return make_error(outcome.error().code,
                      "the daemons were killed, so stopped processes may stay stopped: {}",
                      outcome.error().message);
  }
  if (key && !(saved_plan && plan.is_single_host())) {
    const Status delivered =
        deliver_exits(std::move(outcome->unconfirmed_daemons), *key, should_resume, plan.orphan_timeout);
    if (!delivered) return forward_error(delivered);
  }
  return plan.kind == SessionKind::kSimulated ? "" : fold_names(outcome->unconfirmed_nodes);
}

Status remove_daemons(const SessionDirectory& session, AdminClient& client, const std::string& names) {
  const auto topology = client.get_topology();
  if (!topology) return forward_error(topology);
  if (Status removed = client.remove_daemons(names); !removed) return removed;
  const Result<NameSet> removed_names = NameSet::parse(names);
  if (!removed_names) return forward_error(removed_names);
  Result<std::string> lines = session.load_state(SavedState::kRemovedNodes);
  if (!lines) return forward_error(lines);
  for (const DaemonStatus& daemon : *topology) {
    if (has_joined(daemon) && daemon.identity.role == Role::kNode &&
        removed_names->contains(daemon.identity.name))
      *lines += daemon.identity.name + '\n';
  }
  return session.save_state(SavedState::kRemovedNodes, *lines);
}

Status remove_stale_mount(const SessionDirectory& session) {
  const std::string mount_point = session.load_state(SavedState::kMountPoint).value_or("");
  return mount_point.empty() ? Status{} : remove_dead_mount(mount_point);
}

}  // namespace tgfs
