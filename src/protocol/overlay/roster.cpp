#include "protocol/overlay/roster.h"
#include "base/common/event_log.h"

namespace tgfs {
namespace {

constexpr std::string_view kFormatName = "tgfs roster ";
constexpr std::string_view kFormatHeader = "tgfs roster 2\n";
constexpr std::string_view kJoiningReason = "has not answered its parent yet";
constexpr size_t kMaxNameBytes = 255;

Status check_identity(const DaemonIdentity& identity) {
  const std::string& name = identity.name;
  if (name.empty() || name.size() > kMaxNameBytes || name == "." || name == ".." ||
      name.find('/') != std::string::npos) {
    return make_error(EINVAL, "daemon name '{}' is not a valid file name", name);
  }
  if ((identity.role != Role::kNode && identity.role != Role::kRelay) || identity.incarnation == 0) {
    return make_error(EINVAL, "daemon '{}' has an invalid role or incarnation", name);
  }
  return {};
}

}  // namespace

Status Roster::restore_daemons(std::string_view saved) {
  if (!saved.starts_with(kFormatName)) return make_error(EINVAL, "the saved roster has an unknown format");
  if (!saved.starts_with(kFormatHeader)) return {};
  const auto decoded =
      decode_value<std::pair<uint64_t, std::vector<RosterEntry>>>(saved.substr(kFormatHeader.size()));
  if (!decoded) return make_error(EINVAL, "the saved roster is damaged: {}", decoded.error().message);
  epoch_ = decoded->first;
  for (const RosterEntry& entry : decoded->second) {
    if (entry.is_removed) continue;
    if (!entry.has_joined()) {
      expect_node(entry.identity.name);
    } else if (const auto admission = join_daemon({entry.identity, entry.generation, true}); !admission) {
      return forward_error(admission);
    }
  }
  return {};
}

std::string Roster::encode_daemons() const {
  std::string saved(kFormatHeader);
  ByteWriter(saved).write(epoch_, entries_);
  return saved;
}

NodeId Roster::add_daemon(const std::string& name, Role role) {
  const auto [position, is_new] = ids_by_name_.try_emplace(name, static_cast<NodeId>(entries_.size()));
  if (is_new) entries_.push_back({.identity = {.name = name, .role = role}});
  return position->second;
}

void Roster::expect_node(const std::string& name) {
  if (ids_by_name_.contains(name)) return;
  const NodeId id = add_daemon(name, Role::kNode);
  has_changed_ = true;
  nodes_.insert(id);
  set_health(id, Health::kDown, "has not joined");
}

Result<Admission> Roster::join_daemon(const Join& join) {
  const DaemonIdentity& identity = join.identity;
  if (const Status status = check_identity(identity); !status) return forward_error(status);
  const NodeId id = add_daemon(identity.name, identity.role);
  RosterEntry& entry = entries_[id];
  if (entry.identity.role != identity.role) {
    return make_error(EEXIST, "daemon name '{}' is in use with another role", identity.name);
  }
  const bool is_new = identity.incarnation != entry.identity.incarnation;
  if (is_new && entry.identity.incarnation != 0) {
    const bool is_later = join.generation > entry.generation;
    // Invariant: a name never returns to an incarnation that has lost it, whatever the successor's health.
    // That incarnation lacks the writes that its successors have acknowledged. An admitted daemon is later
    // than the holder only if the previous front end ended before it saved the replacement.
    if (join.has_been_admitted && (!is_later || entry.is_first_admission)) {
      return make_error(EEXIST, "daemon '{}' was replaced by process {} on {}", identity.name,
                        entry.identity.pid, entry.identity.host);
    }
    // Invariant: a replacement was alive after the holder's admission, because only then is its generation
    // offered. The delayed Join of a dead predecessor would otherwise evict the holder for good.
    if (!is_later) return Admission{.offered_generation = entry.generation + 1};
  }
  if (!is_new && !entry.is_removed) {
    // One join may precede the parent's reconnection after a partition. A second shows a lasting cut.
    const bool has_live_parent = entry.parent != kNoNode && entries_[entry.parent].health == Health::kUp;
    if (!entry.has_failed() || !has_live_parent || ++entry.rejoin_count < 2) return Admission{};
    entry.avoided_parent = entry.parent;
    return Admission{.needs_plan = true};
  }
  entry = {.identity = identity,
           .generation = join.generation,
           .is_first_admission = !join.has_been_admitted,
           .parent = entry.parent};
  if (identity.role == Role::kNode) nodes_.insert(id);
  log_event("{} joined from {}, PID {} on {}", identity.name, identity.address, identity.pid, identity.host);
  unplanned_daemons_.insert(id);
  set_health(id, std::nullopt, std::string(kJoiningReason));
  has_changed_ = true;
  return Admission{.is_new = is_new, .needs_plan = true};
}

void Roster::set_health(NodeId id, std::optional<Health> health, std::string reason) {
  RosterEntry& entry = entries_[id];
  entry.health = health;
  entry.reason = std::move(reason);
  up_daemons_.erase(id);
  failed_daemons_.erase(id);
  unreachable_nodes_.erase(id);
  if (entry.has_failed()) failed_daemons_.insert(id);
  if (health != Health::kUp) return;
  up_daemons_.insert(id);
  entry.rejoin_count = 0;
}

bool Roster::apply_report(const HealthReport& report) {
  bool has_relay_changed = false;
  const auto apply_health = [&](uint64_t id, Health health, const std::string& reason) {
    // A report names a daemon by its ID, so until the next plan it describes the previous incarnation.
    if (id >= entries_.size() || entries_[id].health == health || unplanned_daemons_.contains(id)) return;
    if (health != Health::kUp || entries_[id].has_failed())
      log_event("{} is {}{}{}", entries_[id].identity.name, get_health_name(health),
                reason.empty() ? "" : ": ", reason);
    has_relay_changed |= entries_[id].identity.role == Role::kRelay;
    set_health(static_cast<NodeId>(id), health, reason);
  };
  (report.up - up_daemons_).for_each([&](uint64_t id) { apply_health(id, Health::kUp, {}); });
  for (const Fault& fault : report.faults) {
    apply_health(fault.daemon, fault.health == Health::kSuspect ? Health::kSuspect : Health::kDown,
                 fault.reason);
  }
  // The parents of these nodes have failed too, as on one hung machine. Each new parent presumes its children
  // up, so operations would otherwise wait for them once for each level.
  (unreachable_nodes_ - report.up).for_each([&](uint64_t id) {
    apply_health(id, Health::kSuspect, "no answer to an operation, or from its parent");
  });
  return has_relay_changed;
}

Status Roster::remove_daemons(const NameSet& names) {
  RangeSet ids;
  for (const NameRun& run : names.get_runs()) {
    for (uint32_t index = 0; index < run.count; ++index) {
      const std::string name = get_name(run, index);
      const NodeId id = find_daemon(name);
      if (id == kNoNode) return make_error(ENOENT, "'{}' is not in the roster", name);
      if (entries_[id].health == Health::kUp)
        return make_error(EBUSY, "'{}' is up, so it cannot be removed", name);
      ids.insert(id);
    }
  }
  ids.for_each([this](uint64_t id) { entries_[id].is_removed = true; });
  nodes_ -= ids;
  has_changed_ = true;
  return {};
}

void Roster::set_epoch(uint64_t epoch) {
  epoch_ = epoch;
  has_changed_ = true;
}

void Roster::set_parents(std::span<const NodeId> parents) {
  for (size_t id = 0; id < entries_.size(); ++id) entries_[id].parent = parents[id];
  unplanned_daemons_ = {};
}

NodeId Roster::find_daemon(const std::string& name) const {
  const auto position = ids_by_name_.find(name);
  return position == ids_by_name_.end() || entries_[position->second].is_removed ? kNoNode : position->second;
}

std::string Roster::format_names(const RangeSet& daemons) const {
  std::vector<std::string> names;
  daemons.for_each([&](uint64_t id) { names.push_back(entries_.at(id).identity.name); });
  return fold_names(names);
}

}  // namespace tgfs
