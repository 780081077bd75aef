// The front end's list of the session's relays and node servers. A daemon's NodeId is its index, for good.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/overlay/messages.h"
#include "protocol/overlay/node_generations.h"
#include "protocol/overlay/roster_format.h"

namespace tgfs {

// Stands for the nodes of a lost roster that have not joined again. It is a node that is down, so every
// result that they could change is partial and names it, until they have joined or the user removes it.
inline constexpr const char* kUnknownNodesName = "unknown_nodes";

// For `tgfs remove`: the other front end of a session with a standby, whichever role that had last.
inline constexpr const char* kStandbyName = "standby";

// For a folded set of names from a file.
inline constexpr size_t kMaxSavedNodeCount = 1 << 20;

struct RosterEntry {
  DaemonIdentity identity;
  bool is_removed = false;
  bool is_from_lost_roster = false;
  uint64_t generation = 0;

  std::optional<Health> health;  // Empty until a parent reports on this incarnation.
  std::string reason;
  bool is_first_admission = false;  // No earlier front end admitted this incarnation.
  bool needs_live_parent = false;   // It kept joining while the plan left it under a failed relay.
  uint32_t rejoin_count = 0;        // Joins since the daemon was last up.
  uint32_t first_plan_number = 0;   // Of the first plan that has this incarnation.
  NodeId parent = kNoNode;          // In the current plan. kNoNode is the front end.
  uint32_t revival_count = 0;       // Joins while it was down. Each makes its parent connect to it again.
  // The incarnations of the last relays that could not reach this daemon while the front end could.
  std::array<uint64_t, 2> avoided_parents{};

  bool avoids_parent(const RosterEntry& relay) const {
    return relay.has_joined() && std::ranges::count(avoided_parents, relay.identity.incarnation) > 0;
  }
  bool has_joined() const { return identity.incarnation != 0 && !is_removed; }
  bool has_failed() const { return health.value_or(Health::kUp) != Health::kUp; }

  TGFS_FIELDS(identity, is_removed, is_from_lost_roster, generation)
};

struct Admission {
  uint64_t offered_generation = 0;  // As in JoinReply: if not 0, the daemon was not admitted.
  bool needs_plan = false;
};

// What a front end keeps of its roster outside the session directory.
struct RosterRecord {
  uint64_t session_id = 0;
  PlanSummary summary;
  NamesByGeneration node_names;  // A node that has not joined has the generation 0.
};

struct RosterUpdate {
  std::string bytes;  // To append to the saved roster, or with `is_snapshot` to replace it.
  std::string seal;   // Replaces the bytes after kRosterFormatHeader.
  bool is_snapshot = false;
  RosterVersion version;
  std::optional<RosterRecord> record;  // To save after the roster.
};

Result<std::vector<std::string>> expand_node_names(std::string_view folded_names);

class Roster {
 public:
  // `id` is random for each start of a front end.
  explicit Roster(uint64_t id = 0) : header_{.id = id}, front_end_id_(static_cast<uint32_t>(id)) {}

  // Restores a snapshot and its later updates into an empty roster. Returns EINVAL unless `saved` is
  // complete.
  Status restore_daemons(std::string_view saved);
  // Returns what has changed since the previous call, together with the admission of `joins`, if there is
  // either. The caller passes `joins` to `join_daemon` once the update is saved. Only a snapshot visits all
  // entries.
  std::optional<RosterUpdate> take_update(std::span<const Join> joins = {});
  void confirm_update(const RosterUpdate& update) { saved_version_ = update.version; }
  // Makes the next update a snapshot, after a failure to save one.
  void request_snapshot() {
    saved_record_count_ = 0;
    has_unsaved_header_ = true;
  }

  // Returns an empty string unless the session has two front ends.
  std::string find_other_front_end(const std::string& own_address) const;
  // Makes the next update a snapshot. A change gives it a new version, so the daemons refuse a front end
  // whose roster lacks it.
  void set_front_ends(std::vector<std::string> addresses);

  // The saved form of the front end's JobHistory.
  const std::string& get_job_history() const { return header_.job_history; }
  void set_job_history(std::string history);

  void reserve_daemons(size_t count);
  // Lists a node that has not joined yet.
  void expect_node(const std::string& name);
  // While set, the roster has unknown nodes, because daemons of a lost roster may be about to join.
  void set_awaiting_lost_daemons(bool is_awaiting);
  bool is_awaiting_lost_daemons() const { return is_awaiting_lost_daemons_; }
  // If `record` is newer than the roster, the roster has unknown nodes until those of `record` have joined.
  void apply_record(const RosterRecord& record);
  // The updates of a roster with more nodes than `count` have a record. Removed nodes count too.
  void set_max_unrecorded_node_count(int64_t count) { max_unrecorded_node_count_ = count; }
  // Daemons that are admitted from now on get at least `generation`, and more than any known one.
  void set_first_generation(uint64_t generation);
  uint64_t get_first_generation() const { return first_generation_; }
  bool has_lost_plan() const { return header_.lost_plan.roster.node_count > 0; }
  // Unlists kUnknownNodesName if no node of a lost roster is missing. Takes time in proportion to the roster.
  void resolve_unknown_nodes();
  // Whether `join_daemon` would add or replace an entry.
  bool changes_entry(const Join& join) const;
  Result<Admission> join_daemon(const Join& join);
  // Records daemons that no path of an operation could reach. `apply_report` makes each one suspect as soon
  // as no parent reports it as up, unless `record_replies` names it first. The operation used the route of
  // `plan_number`.
  void record_unreachable(const RangeSet& daemons, uint32_t plan_number, const RangeSet& silent_daemons = {});
  // `nodes` are up, although a parent that hangs may still report them.
  void record_replies(const RangeSet& nodes, uint32_t plan_number);
  // Returns the nodes that a parent reports as failed, although no operation has failed to reach them.
  const RangeSet& get_unconfirmed_faults() const { return unconfirmed_faults_; }
  // Returns the suspect nodes to check next: those that a parent monitors, which responds for them at once,
  // and the next `max_unmonitored_count` of the others.
  RangeSet choose_recheck_targets(uint64_t max_unmonitored_count);
  // Returns those of `daemons` that have another incarnation than in the route of `plan_number`.
  RangeSet find_replaced_daemons(const RangeSet& daemons, uint32_t plan_number) const;
  // Records nodes that the front end has reached, but not their parents. Returns whether that has lasted for
  // `min_duration` for one of them, which then needs a new plan.
  bool record_cut_off_nodes(const RangeSet& nodes, TimePoint now, Duration min_duration);
  // Returns whether the tree must be planned again.
  bool apply_report(const HealthReport& report);
  Status remove_daemons(const NameSet& names);
  // Returns the daemons whose identity, listing, `revival_count` or `avoided_parents` may have changed since
  // `clear_unplanned_daemons`.
  const RangeSet& get_unplanned_daemons() const { return unplanned_daemons_; }
  void clear_unplanned_daemons() { unplanned_daemons_.erase_range(0, kNoNode); }
  void set_parent(NodeId id, NodeId parent) { entries_[id].parent = parent; }
  // Follows the `set_parent` calls of each plan.
  void count_plan() { ++plan_number_; }
  uint32_t get_plan_number() const { return plan_number_; }
  // Lasts as long as the saved roster.
  uint64_t get_session_id() const { return header_.id; }
  uint32_t get_front_end_id() const { return front_end_id_; }

  // The highest epoch in which the roster's daemons were contacted.
  uint64_t get_epoch() const { return header_.epoch; }
  void set_epoch(uint64_t epoch);
  // See SessionState::known_roster_version.
  RosterVersion get_known_version() const { return known_version_; }
  // Covers the unknown nodes, so that they survive a second loss. Without their names, it is the lost
  // roster's.
  RosterSummary get_summary() const;

  std::span<const RosterEntry> get_entries() const { return entries_; }
  // Returns kNoNode for an unknown or removed daemon.
  NodeId find_daemon(const std::string& name) const;
  const RangeSet& get_nodes() const { return nodes_; }
  const RangeSet& get_failed_daemons() const { return failed_daemons_; }
  // Returns the entry kUnknownNodesName, or an empty set if the roster lacks no node.
  const RangeSet& get_unknown_nodes() const { return unknown_nodes_; }
  // Returns how many nodes that entry stands for, as far as is known, and at least 1 if it is listed.
  uint64_t count_unknown_nodes() const;
  // A daemon on which no parent has reported yet counts as suspect.
  uint64_t count_daemons(Role role, Health health) const;
  std::string format_names(const RangeSet& daemons) const;

 private:
  struct Header {
    uint64_t id = 0;
    uint64_t epoch = 0;
    PlanSummary lost_plan;  // The newest known plan of another roster, or of a later version of this one.
    RosterVersion version;
    std::vector<std::string> front_end_addresses;  // Sorted. Empty without a standby.
    // Folded: the nodes of a lost roster, as far as a record has named them. Only a snapshot has them.
    std::string lost_node_names;
    std::string job_history;  // An update has it only if it has changed.

    TGFS_FIELDS(id, epoch, lost_plan, version, front_end_addresses, lost_node_names, job_history)
  };

  struct SavedJoin {
    std::string name;
    uint64_t incarnation = 0;
    uint64_t generation = 0;
  };

  // An admitted join needs no second save. One that was refused after its save leaves the record.
  void resolve_saved_joins();
  // Returns the record of the roster with `new_entries`. `ids` have changed since the previous one.
  RosterRecord build_record(const RangeSet& ids, std::span<const RosterEntry> new_entries);
  // Sets the name's element of `recorded_nodes_` from `entry`, which is null if the name has none.
  void update_recorded_node(const std::string& name, const RosterEntry* entry);
  const RosterEntry* find_entry(const std::string& name) const;
  bool has_own_summary() const {
    return unknown_nodes_.empty() || (has_lost_plan() && has_names_of_lost_plan());
  }
  NodeId add_daemon(const std::string& name, Role role);
  void set_listed(NodeId id, bool is_listed);
  void set_health(NodeId id, std::optional<Health> health, std::string reason);
  // Returns whether the health has changed. `plan_number` is that of the route on which it was observed.
  bool update_health(uint64_t id, Health health, const std::string& reason, uint32_t plan_number);
  Admission readmit_daemon(NodeId id, const Join& join);
  void avoid_parent(NodeId id);
  // Returns the refusal of `join`, the generation to offer, or 0 for an admission.
  Result<uint64_t> check_join(const Join& join) const;
  RosterEntry make_entry(const Join& join) const;
  bool is_lost_plan(const PlanSummary& plan) const;
  // Returns whether `plan` is the newest lost one. The roster then has unknown nodes.
  bool record_lost_plan(const PlanSummary& plan);
  void set_lost_node_names(std::span<const std::string> names);
  void remove_awaited_name(const std::string& name);
  bool has_nodes_of_lost_plan() const;
  bool has_names_of_lost_plan() const {
    return header_.lost_plan.roster.name_checksum == lost_name_checksum_;
  }

  Header header_;
  uint32_t front_end_id_;
  std::vector<RosterEntry> entries_;
  absl::flat_hash_map<std::string, NodeId> ids_by_name_;
  RangeSet nodes_;
  RangeSet relays_;
  RangeSet unknown_nodes_;
  RangeSet up_daemons_;
  RangeSet failed_daemons_;
  RangeSet down_daemons_;
  RangeSet unreachable_daemons_;
  RangeSet silent_daemons_;  // Those of them whose hosts were silent.
  RangeSet reported_faults_;
  RangeSet unconfirmed_faults_;  // Reported by a parent, but no operation has failed to reach them since.
  RangeSet unchecked_nodes_;  // The unmonitored ones that the current round of health checks has yet to ask.
  std::map<NodeId, TimePoint> cut_times_;  // Of nodes that their parents have not reported as up since.
  RangeSet unsaved_daemons_;
  RangeSet unplanned_daemons_;
  std::optional<NodeGenerations> recorded_nodes_;  // Those of the last update, if that had a record.
  std::vector<SavedJoin> saved_joins_;             // Those of the last update.
  int64_t node_entry_count_ = 0;                   // Includes removed nodes, but not kUnknownNodesName.
  uint64_t name_checksum_ = 0;
  std::set<std::string> awaited_node_names_;  // Those of `lost_node_names` that have no entry.
  uint64_t awaited_name_checksum_ = 0;
  uint64_t lost_name_checksum_ = 0;  // Of `lost_node_names`.
  // From the record, for the nodes whose entries are missing or older.
  std::unordered_map<std::string, uint64_t> min_generations_;
  uint64_t first_generation_ = 0;
  RosterVersion restored_version_;
  RosterVersion saved_version_;
  RosterVersion known_version_;
  RosterSeal seal_;
  int64_t max_unrecorded_node_count_ = -1;
  uint64_t saved_record_count_ = 0;  // In the last snapshot and its updates.
  uint32_t plan_number_ = 0;
  bool has_unsaved_header_ = false;
  bool has_unsaved_front_ends_ = false;
  bool has_unsaved_job_history_ = false;
  bool is_awaiting_lost_daemons_ = false;
};

}  // namespace tgfs
