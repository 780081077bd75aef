#include "tgfs/launch/node_removal.h"

#include "base/sets/name_set.h"
#include "client/admin_client.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {
namespace {

Status remove_unconfirmed_nodes(const SessionDirectory& session, LaunchRecord record, const NameSet& names) {
  std::vector<std::string> unconfirmed_nodes;
  for (auto& [name, remnant] : record.remnants) {
    if (remnant.is_unconfirmed) unconfirmed_nodes.push_back(name);
    remnant.is_removed |= remnant.is_unconfirmed && names.contains(name);
  }
  if (std::ranges::any_of(unconfirmed_nodes, std::bind_front(&NameSet::contains, names)))
    return save_launch_record(session, record);
  return make_error(ENOENT, "the session has shut down, and SET has none of its unconfirmed nodes ({})",
                    fold_names(unconfirmed_nodes));
}

// A front end that waits for the other one answers no client, and reads the request from its directory.
Status remove_other_front_end(const SessionDirectory& session) {
  constexpr Duration kProbeTimeout = std::chrono::seconds(2);
  const LaunchRecord record = load_launch_record(session);
  const bool is_planned = !record.front_ends.empty() || (record.plan && !record.plan->standby_host.empty());
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client && !is_planned) return forward_error(client);
  const Result<Counters> counters =
      client.and_then([&](AdminClient& value) { return value.get_counters(kProbeTimeout); });
  if (counters && has_standby(*counters)) return make_error(EBUSY, "{} is up", kStandbyName);
  Status status = counters || record.shutdown ? Status() : session.save_state(SavedState::kPeerRemoval, "");
  if (status && client) {
    status = client->remove_daemons(kStandbyName);
    session.remove_state(SavedState::kPeerRemoval);
  }
  if (!is_planned || (!status && status.error().code != ENOENT)) return status;
  return update_launch_record(session, [](LaunchRecord& saved) { saved.is_standby_removed = true; });
}

}  // namespace

Status remove_daemons(const SessionDirectory& session, const std::string& names) {
  const Result<NameSet> removed_names = NameSet::parse(names);
  if (!removed_names) return forward_error(removed_names);
  if (Status status = check_same_release(session); !status) return status;
  const LaunchRecord previous_record = load_launch_record(session);
  const HostList hosts = previous_record.plan.value_or(LaunchPlan{}).hosts;
  if (names == kStandbyName && std::ranges::count(hosts, names) == 0) return remove_other_front_end(session);
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client && !previous_record.shutdown) return forward_error(client);
  if (!client) return remove_unconfirmed_nodes(session, previous_record, *removed_names);
  const auto topology = client->get_topology();
  if (!topology) return forward_error(topology);
  LaunchRecord record = previous_record;
  for (const DaemonStatus& status : *topology) {
    const DaemonIdentity& daemon = status.identity;
    if (daemon.role == Role::kFrontEnd || !removed_names->contains(daemon.name) ||
        (daemon.incarnation == 0 && !record.remnants.contains(daemon.name)))
      continue;
    record.remnants[daemon.name].add_removed_daemon(daemon);
  }
  // The record is saved first, so that no interruption loses a daemon. One that is still on the roster does
  // not count as removed.
  return save_launch_record(session, record).and_then([&] {
    Status status = client->remove_daemons(names);
    // The front end has refused the whole call. After another error, its outcome is unknown.
    if (!status && (status.error().code == EBUSY || status.error().code == ENOENT))
      std::ignore = save_launch_record(session, previous_record);
    return status;
  });
}

}  // namespace tgfs
