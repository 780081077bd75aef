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
  uint64_t generation = 0;

  std::optional<Health> health;  // Empty until a parent reports on this incarnation.
  std::string reason;
  bool is_first_admission = false;  // No earlier front end admitted this incarnation.
  uint32_t rejoin_count = 0;        // Joins since the daemon was last up.
  NodeId parent = kNoNode;          // In the current plan. kNoNode is the front end.
  NodeId avoided_parent = kNoNode;  // A relay that could not reach this daemon while the front end could.

  bool has_joined() const { return identity.incarnation != 0 && !is_removed; }
  bool has_failed() const { return health.value_or(Health::kUp) != Health::kUp; }

  TGFS_FIELDS(identity, is_removed, generation)
};

struct Admission {
  uint64_t offered_generation = 0;  // As in JoinReply: if not 0, the daemon was not admitted.
  bool is_new = false;              // The roster did not have this incarnation.
  bool needs_plan = false;
};

class Roster {
 public:
  // Restores the result of `encode_daemons` into an empty roster. One of another format version restores
  // nothing: its daemons run another protocol version.
  Status restore_daemons(std::string_view saved);
  std::string encode_daemons() const;

  // Lists a node that has not joined yet.
  void expect_node(const std::string& name);
  Result<Admission> join_daemon(const Join& join);
  // Records nodes that no path of an operation could reach. `apply_report` makes each one suspect as soon as
  // no parent reports it as up, unless `record_replies` names it first.
  void record_unreachable(const RangeSet& nodes) { unreachable_nodes_ |= nodes - failed_daemons_; }
  void record_replies(const RangeSet& nodes) { unreachable_nodes_ -= nodes; }
  // Returns whether the tree must be planned again.
  bool apply_report(const HealthReport& report);
  Status remove_daemons(const NameSet& names);
  void set_parents(std::span<const NodeId> parents);

  // The highest epoch in which the roster's daemons were contacted.
  uint64_t get_epoch() const { return epoch_; }
  void set_epoch(uint64_t epoch);
  // Returns whether the result of `encode_daemons` has changed since the previous call.
  bool take_change_flag() { return std::exchange(has_changed_, false); }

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
  RangeSet unreachable_nodes_;
  RangeSet unplanned_daemons_;  // Joined since the last plan, so reports describe an earlier incarnation.
  uint64_t epoch_ = 0;
  bool has_changed_ = false;
};

}  // namespace tgfs
