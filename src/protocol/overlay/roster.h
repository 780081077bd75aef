// The front end's list of the session's relays and node servers. A daemon's NodeId is its index, for good.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/overlay/messages.h"

namespace tgfs {

struct RosterEntry {
  DaemonIdentity identity;
  bool is_removed = false;

  std::optional<Health> health;  // Empty until a parent reports on this incarnation.
  std::string reason;
  uint64_t replaced_incarnation = 0;
  uint32_t rejoin_count = 0;        // Joins since the daemon was last up.
  NodeId parent = kNoNode;          // In the current plan. kNoNode is the front end.
  NodeId avoided_parent = kNoNode;  // A relay that could not reach this daemon while the front end could.

  bool has_joined() const { return identity.incarnation != 0 && !is_removed; }
  bool has_failed() const { return health.value_or(Health::kUp) != Health::kUp; }

  TGFS_FIELDS(identity, is_removed)
};

class Roster {
 public:
  // Restores the result of `encode_daemons` into an empty roster.
  Status restore_daemons(std::string_view saved);
  std::string encode_daemons() const;

  // Lists a node that has not joined yet.
  void expect_node(const std::string& name);
  // Returns whether the tree must be planned again.
  Result<bool> join_daemon(const DaemonIdentity& identity);
  // Returns whether the tree must be planned again.
  bool apply_report(const HealthReport& report);
  Status remove_daemons(const NameSet& names);
  void set_parents(std::span<const NodeId> parents);

  std::span<const RosterEntry> get_entries() const { return entries_; }
  // Returns kNoNode for an unknown or removed daemon.
  NodeId find_daemon(const std::string& name) const;
  const RangeSet& get_nodes() const { return nodes_; }
  const RangeSet& get_failed_daemons() const { return failed_daemons_; }
  std::string format_names(const RangeSet& daemons) const;

 private:
  NodeId add_daemon(const std::string& name, Role role);
  void set_health(NodeId id, std::optional<Health> health, std::string reason);

  std::vector<RosterEntry> entries_;
  std::unordered_map<std::string, NodeId> ids_by_name_;
  RangeSet nodes_;
  RangeSet up_daemons_;
  RangeSet failed_daemons_;
  RangeSet unplanned_daemons_;  // Joined since the last plan, so reports describe an earlier incarnation.
};

}  // namespace tgfs
