#include "tgfs/launch/node_removal.h"

#include <absl/strings/str_split.h>

#include "base/common/parsing.h"
#include "base/sets/name_set.h"
#include "client/admin_client.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/shutdown_record.h"

namespace tgfs {
namespace {

Status remove_unconfirmed_nodes(const SessionDirectory& session, ShutdownRecord record,
                                const NameSet& names) {
  const size_t previous_count = record.removed_nodes.size();
  std::ranges::copy_if(record.unconfirmed_nodes, std::back_inserter(record.removed_nodes),
                       [&](const std::string& name) { return names.contains(name); });
  if (record.removed_nodes.size() > previous_count) return save_shutdown_record(session, record);
  return make_error(ENOENT, "the session has shut down, and SET has none of its unconfirmed nodes ({})",
                    fold_names(record.unconfirmed_nodes));
}

}  // namespace

Status remove_daemons(const SessionDirectory& session, const std::string& names) {
  const Result<NameSet> removed_names = NameSet::parse(names);
  if (!removed_names) return forward_error(removed_names);
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client) {
    std::optional<ShutdownRecord> record = load_shutdown_record(session);
    return record ? remove_unconfirmed_nodes(session, std::move(*record), *removed_names)
                  : forward_error(client);
  }
  const auto topology = client->get_topology();
  if (!topology) return forward_error(topology);
  const Result<std::string> previous_lines = session.load_state(SavedState::kRemovedNodes);
  if (!previous_lines) return forward_error(previous_lines);
  std::string lines = *previous_lines;
  const bool has_inherited_hosts = !load_launch_record(session).inherited_hosts.empty();
  for (const DaemonStatus& status : *topology) {
    const DaemonIdentity& daemon = status.identity;
    if (daemon.role != Role::kFrontEnd && (daemon.incarnation != 0 || has_inherited_hosts) &&
        removed_names->contains(daemon.name)) {
      lines += fmt::format("{}\t{}\t{}\t{}\n", daemon.name, get_role_name(daemon.role), daemon.address,
                           daemon.incarnation);
    }
  }
  // The list is saved first, so that no interruption loses a daemon. One that is still on the roster does not
  // count as removed.
  return session.save_state(SavedState::kRemovedNodes, lines).and_then([&] {
    Status status = client->remove_daemons(names);
    // The front end has refused the whole call. After another error, its outcome is unknown.
    if (!status && (status.error().code == EBUSY || status.error().code == ENOENT))
      std::ignore = session.save_state(SavedState::kRemovedNodes, *previous_lines);
    return status;
  });
}

std::vector<DaemonIdentity> load_removed_daemons(const SessionDirectory& session) {
  const std::string lines = session.load_state(SavedState::kRemovedNodes).value_or("");
  std::vector<DaemonIdentity> daemons;
  for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    std::vector<std::string> fields = absl::StrSplit(line, '\t');
    fields.resize(4);
    daemons.push_back({.name = fields[0],
                       .role = fields[1] == get_role_name(Role::kRelay) ? Role::kRelay : Role::kNode,
                       .address = fields[2],
                       .incarnation = parse_unsigned<uint64_t>(fields[3]).value_or(0)});
  }
  return daemons;
}

}  // namespace tgfs
