#include "protocol/overlay/roster.h"

#include <unordered_set>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

constexpr const char* kUnknownNodesReason =
    "nodes of an earlier front end at this address may not have joined yet; if they are gone, run `tgfs "
    "remove unknown_nodes`";
constexpr size_t kMaxNameBytes = 255;
constexpr size_t kSavedEntryBytes = 64;  // A typical size.

Status check_identity(const DaemonIdentity& identity) {
  const std::string& name = identity.name;
  if (name.empty() || name.size() > kMaxNameBytes || name == "." || name == ".." ||
      name.find('/') != std::string::npos) {
    return make_error(EINVAL, "daemon name '{}' is not a valid file name", name);
  }
  if (name == kUnknownNodesName) return make_error(EINVAL, "daemon name '{}' is reserved", name);
  if ((identity.role != Role::kNode && identity.role != Role::kRelay) || identity.incarnation == 0) {
    return make_error(EINVAL, "daemon '{}' has an invalid role or incarnation", name);
  }
  return {};
}

// Whether at most two of `terms` add up to `sum`, modulo 2^64.
bool has_terms_with_sum(const std::unordered_set<uint64_t>& terms, uint64_t sum) {
  return sum == 0 || terms.contains(sum) ||
         std::ranges::any_of(terms, [&](uint64_t term) { return terms.contains(sum - term); });
}

}  // namespace

Result<std::vector<std::string>> expand_node_names(std::string_view folded_names) {
  std::vector<std::string> names;
  if (folded_names.empty()) return names;
  const auto name_set = NameSet::parse(folded_names);
  if (!name_set) return forward_error(name_set);
  for (const NameRun& run : name_set->get_runs()) {
    if (names.size() + run.count > kMaxSavedNodeCount)
      return make_error(E2BIG, "more than {} node names", kMaxSavedNodeCount);
    for (uint32_t index = 0; index < run.count; ++index) names.push_back(get_name(run, index));
  }
  return names;
}

Status Roster::restore_daemons(std::string_view saved) {
  const auto updates = parse_roster_updates(saved);
  if (!updates) return make_error(EINVAL, "the saved roster is incomplete, or has another format");
  Roster latest;  // Has the last record of each name.
  for (const std::string_view& bytes : *updates) {
    auto update = decode_value<std::pair<Header, std::vector<RosterEntry>>>(bytes);
    if (!update) return make_error(EINVAL, "the saved roster is damaged: {}", update.error().message);
    if (&bytes != updates->data()) {
      update->first.lost_node_names = std::move(header_.lost_node_names);
      if (update->first.job_history.empty()) update->first.job_history = std::move(header_.job_history);
    }
    header_ = std::move(update->first);
    for (RosterEntry& entry : update->second) {
      const NodeId id = latest.add_daemon(entry.identity.name, entry.identity.role);
      latest.entries_[id] = std::move(entry);
    }
  }
  reserve_daemons(latest.entries_.size());
  for (const RosterEntry& entry : latest.entries_) {
    if (entry.identity.incarnation == 0) {
      // Among others, it keeps its NodeId, so that they keep theirs.
      if (entry.is_removed && entry.identity.name == kUnknownNodesName && latest.entries_.size() == 1)
        continue;
      expect_node(entry.identity.name);
      // An older session record must not bring it back.
      if (entry.is_removed) set_listed(ids_by_name_.at(entry.identity.name), false);
      continue;
    }
    const auto admission =
        join_daemon({.identity = entry.identity, .generation = entry.generation, .has_been_admitted = true});
    if (!admission) return forward_error(admission);
    const NodeId id = ids_by_name_.at(entry.identity.name);
    entries_[id].is_from_lost_roster = entry.is_from_lost_roster;
    // A removed entry keeps its generation, which refuses the incarnations that it has replaced.
    if (entry.is_removed) set_listed(id, false);
  }
  restored_version_ = saved_version_ = known_version_ = header_.version;
  unsaved_daemons_ = {};
  return expand_node_names(header_.lost_node_names).map([&](const std::vector<std::string>& names) {
    set_lost_node_names(names);
    for (const RosterEntry& entry : latest.entries_) remove_awaited_name(entry.identity.name);
  });
}

void Roster::resolve_saved_joins() {
  for (const SavedJoin& join : std::exchange(saved_joins_, {})) {
    const RosterEntry* entry = find_entry(join.name);
    if (entry != nullptr && !entry->is_removed && entry->identity.incarnation == join.incarnation &&
        entry->generation == join.generation) {
      unsaved_daemons_.erase(entry - entries_.data());
    } else if (recorded_nodes_) {
      update_recorded_node(join.name, entry);
    }
  }
}

std::optional<RosterUpdate> Roster::take_update(std::span<const Join> joins) {
  resolve_saved_joins();
  const bool has_changed_entry =
      std::exchange(has_unsaved_front_ends_, false) || !unsaved_daemons_.empty() || !joins.empty();
  if (!std::exchange(has_unsaved_header_, false) && !has_changed_entry) return std::nullopt;
  if (has_changed_entry) header_.version = {header_.epoch, header_.version.second + 1};
  RosterUpdate update{.is_snapshot = saved_record_count_ == 0 || saved_record_count_ > 4 * entries_.size(),
                      .version = header_.version};
  RangeSet ids = std::exchange(unsaved_daemons_, {});
  if (update.is_snapshot) {
    seal_ = {};
    ids = RangeSet::from_range(0, entries_.size());
    saved_record_count_ = 0;
    recorded_nodes_.reset();
  }
  const std::string job_history =
      std::exchange(has_unsaved_job_history_, false) && !update.is_snapshot ? header_.job_history : "";
  const uint64_t record_count = ids.size() + joins.size();
  saved_record_count_ += record_count + (job_history.size() + kSavedEntryBytes - 1) / kSavedEntryBytes;
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write(update.is_snapshot ? header_
                                  : Header{header_.id,
                                           header_.epoch,
                                           header_.lost_plan,
                                           header_.version,
                                           header_.front_end_addresses,
                                           {},
                                           job_history},
               record_count);
  ids.for_each([&](uint64_t id) { writer.write(entries_[id]); });
  std::vector<RosterEntry> new_entries;
  new_entries.reserve(joins.size());
  int64_t node_count = node_entry_count_;
  for (const Join& join : joins) {
    const RosterEntry& entry = new_entries.emplace_back(make_entry(join));
    writer.write(entry);
    saved_joins_.push_back({entry.identity.name, entry.identity.incarnation, entry.generation});
    if (entry.identity.role == Role::kNode && !ids_by_name_.contains(entry.identity.name)) ++node_count;
  }
  update.bytes = seal_.add_update(bytes);
  update.seal = seal_.encode();
  if (update.is_snapshot) update.bytes.insert(0, std::string(kRosterFormatHeader) + update.seal);
  if (node_count > max_unrecorded_node_count_) {
    update.record = build_record(ids, new_entries);
  } else {
    recorded_nodes_.reset();
  }
  return update;
}

std::string Roster::find_other_front_end(const std::string& own_address) const {
  for (const std::string& address : header_.front_end_addresses) {
    if (address != own_address) return address;
  }
  return {};
}

void Roster::set_front_ends(std::vector<std::string> addresses) {
  std::ranges::sort(addresses);
  has_unsaved_front_ends_ |= addresses != header_.front_end_addresses;
  header_.front_end_addresses = std::move(addresses);
  request_snapshot();
}

void Roster::set_job_history(std::string history) {
  header_.job_history = std::move(history);
  has_unsaved_header_ = has_unsaved_job_history_ = true;
  if (header_.job_history.empty()) request_snapshot();
}

void Roster::reserve_daemons(size_t count) {
  entries_.reserve(count);
  ids_by_name_.reserve(count);
}

NodeId Roster::add_daemon(const std::string& name, Role role) {
  const auto [position, is_new] = ids_by_name_.try_emplace(name, static_cast<NodeId>(entries_.size()));
  if (is_new) entries_.push_back({.identity = {.name = name, .role = role}});
  if (is_new && role == Role::kNode && name != kUnknownNodesName) ++node_entry_count_;
  remove_awaited_name(name);
  return position->second;
}

void Roster::set_listed(NodeId id, bool is_listed) {
  RosterEntry& entry = entries_[id];
  entry.is_removed = !is_listed;
  unsaved_daemons_.insert(id);
  unplanned_daemons_.insert(id);
  RangeSet& daemons = entry.identity.role == Role::kNode ? nodes_ : relays_;
  if (daemons.contains(id) == is_listed) return;
  is_listed ? daemons.insert(id) : daemons.erase(id);
  if (entry.identity.name == kUnknownNodesName) {
    unknown_nodes_ = is_listed ? RangeSet::from_value(id) : RangeSet();
    recorded_nodes_.reset();
  } else if (entry.identity.role == Role::kNode) {
    const uint64_t digest = compute_name_digest(entry.identity.name);
    name_checksum_ += is_listed ? digest : -digest;
  }
}

void Roster::expect_node(const std::string& name) {
  if (find_daemon(name) != kNoNode) return;
  const NodeId id = add_daemon(name, Role::kNode);
  set_listed(id, true);
  set_health(id, Health::kDown, name == kUnknownNodesName ? kUnknownNodesReason : "has not joined");
}

RosterSummary Roster::get_summary() const {
  RosterSummary summary{header_.id, nodes_.size(), name_checksum_, saved_version_};
  if (unknown_nodes_.empty()) return summary;
  if (!has_own_summary()) return header_.lost_plan.roster;
  summary.node_count += awaited_node_names_.size() - 1;
  summary.name_checksum += awaited_name_checksum_;
  return summary;
}

uint64_t Roster::count_unknown_nodes() const {
  if (unknown_nodes_.empty()) return 0;
  if (has_names_of_lost_plan()) return std::max<uint64_t>(awaited_node_names_.size(), 1);
  uint64_t joined_count = 0;
  nodes_.for_each([&](uint64_t id) { joined_count += entries_[id].is_from_lost_roster ? 1 : 0; });
  return std::max(header_.lost_plan.roster.node_count, joined_count + 1) - joined_count;
}

const RosterEntry* Roster::find_entry(const std::string& name) const {
  const auto position = ids_by_name_.find(name);
  return position == ids_by_name_.end() ? nullptr : &entries_[position->second];
}

void Roster::update_recorded_node(const std::string& name, const RosterEntry* entry) {
  const bool is_recorded = entry != nullptr ? entry->identity.role == Role::kNode && !entry->is_removed &&
                                                  name != kUnknownNodesName
                                            : !unknown_nodes_.empty() && awaited_node_names_.contains(name);
  if (!is_recorded) return recorded_nodes_->erase_name(name);
  const auto minimum = min_generations_.find(name);
  recorded_nodes_->set_generation(name, std::max(entry != nullptr ? entry->generation : 0,
                                                 minimum != min_generations_.end() ? minimum->second : 0));
}

RosterRecord Roster::build_record(const RangeSet& ids, std::span<const RosterEntry> new_entries) {
  const bool is_first = !recorded_nodes_;
  if (is_first) {
    recorded_nodes_.emplace();
    for (const std::string& name : awaited_node_names_) update_recorded_node(name, nullptr);
  }
  (is_first ? nodes_ : ids).for_each([&](uint64_t id) {
    update_recorded_node(entries_[id].identity.name, &entries_[id]);
  });
  for (const RosterEntry& entry : new_entries) {
    if (entry.identity.role == Role::kNode) update_recorded_node(entry.identity.name, &entry);
  }
  const RosterSummary summary{header_.id, recorded_nodes_->get_name_count(),
                              recorded_nodes_->get_name_checksum(), header_.version};
  return {header_.id,
          {{header_.epoch, plan_number_ + 1}, has_own_summary() ? summary : header_.lost_plan.roster},
          recorded_nodes_->list_names()};
}

void Roster::apply_record(const RosterRecord& record) {
  std::vector<std::string> names;
  std::vector<uint64_t> generations;
  for (const auto& [generation, runs] : record.node_names) {
    for (const NameRun& run : runs) {
      for (uint32_t index = 0; index < run.count; ++index) names.push_back(get_name(run, index));
    }
    generations.resize(names.size(), generation);
  }
  recorded_nodes_.reset();
  header_.epoch = std::max(header_.epoch, record.summary.version.first);
  if (record_lost_plan(record.summary)) {
    header_.lost_node_names = fold_names(names);
    set_lost_node_names(names);
  }
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string& name = names[index];
    // A front end that had lost its roster may have admitted further nodes under that roster's summary.
    if (!ids_by_name_.contains(name) && !awaited_node_names_.contains(name)) expect_node(name);
    const NodeId id = find_daemon(name);
    if (id != kNoNode && entries_[id].generation >= generations[index]) continue;
    min_generations_[name] = generations[index];
    if (id == kNoNode || !entries_[id].has_joined()) continue;
    // Invariant: a replaced incarnation gets no request, because it lacks its successor's writes.
    entries_[id] = {.identity = {.name = name, .role = entries_[id].identity.role}};
    unsaved_daemons_.insert(id);
    unplanned_daemons_.insert(id);
    set_health(id, Health::kDown, "has not joined");
  }
}

void Roster::set_first_generation(uint64_t generation) {
  first_generation_ = generation;
  for (const RosterEntry& entry : entries_)
    first_generation_ = std::max(first_generation_, entry.generation + 1);
  for (const auto& [name, minimum] : min_generations_)
    first_generation_ = std::max(first_generation_, minimum + 1);
}

void Roster::set_lost_node_names(std::span<const std::string> names) {
  recorded_nodes_.reset();
  lost_name_checksum_ = 0;
  awaited_node_names_.clear();
  awaited_name_checksum_ = 0;
  for (const std::string& name : names) {
    lost_name_checksum_ += compute_name_digest(name);
    if (!ids_by_name_.contains(name) && awaited_node_names_.insert(name).second)
      awaited_name_checksum_ += compute_name_digest(name);
  }
}

void Roster::remove_awaited_name(const std::string& name) {
  if (awaited_node_names_.erase(name) > 0) awaited_name_checksum_ -= compute_name_digest(name);
}

bool Roster::is_lost_plan(const PlanSummary& plan) const {
  return plan.roster.node_count > 0 &&
         (plan.roster.roster_id != header_.id || plan.roster.version > restored_version_);
}

bool Roster::record_lost_plan(const PlanSummary& plan) {
  known_version_ = std::max(known_version_, plan.roster.version);
  if (!is_lost_plan(plan)) return false;
  // The versions of two rosters are unrelated, but each front end plans in a higher epoch than its daemons
  // had.
  const PlanSummary& previous = header_.lost_plan;
  const bool is_newer = plan.roster.roster_id == previous.roster.roster_id && has_lost_plan()
                            ? plan.roster.version > previous.roster.version
                            : plan.version > previous.version;
  if (!is_newer) return false;
  log_event("the previous front end had {} nodes, and its roster is lost", plan.roster.node_count);
  header_.lost_plan = plan;
  has_unsaved_header_ = true;
  if (unknown_nodes_.empty()) {  // The nodes of an earlier record have joined, or were removed.
    header_.lost_node_names.clear();
    set_lost_node_names({});
    request_snapshot();
  }
  expect_node(kUnknownNodesName);
  return true;
}

void Roster::set_awaiting_lost_daemons(bool is_awaiting) {
  is_awaiting_lost_daemons_ = is_awaiting;
  if (is_awaiting) expect_node(kUnknownNodesName);
}

// Nodes are those of the plan if their names have its checksum. The candidates are all nodes, and those that
// had a lost plan, each with up to two exceptions: new nodes, restarted node servers and removed nodes.
bool Roster::has_nodes_of_lost_plan() const {
  const RosterSummary& lost = header_.lost_plan.roster;
  if (has_names_of_lost_plan() || lost.name_checksum == name_checksum_) return true;
  if (entries_.size() < lost.node_count) return false;
  for (const bool includes_new_daemons : {true, false}) {
    uint64_t checksum = 0;
    std::unordered_set<uint64_t> exceptions;
    for (const RosterEntry& entry : entries_) {
      if (entry.identity.role != Role::kNode || entry.identity.name == kUnknownNodesName) continue;
      const uint64_t digest = compute_name_digest(entry.identity.name);
      const bool is_included = includes_new_daemons || entry.is_from_lost_roster;
      if (is_included) checksum += digest;
      exceptions.insert(is_included ? -digest : digest);
    }
    if (has_terms_with_sum(exceptions, lost.name_checksum - checksum)) return true;
  }
  return false;
}

void Roster::resolve_unknown_nodes() {
  if (!unknown_nodes_.empty() && !is_awaiting_lost_daemons_ && awaited_node_names_.empty() &&
      has_nodes_of_lost_plan())
    set_listed(static_cast<NodeId>(unknown_nodes_.front()), false);
}

void Roster::avoid_parent(NodeId id) {
  unplanned_daemons_.insert(id);
  RosterEntry& entry = entries_[id];
  const RosterEntry& parent = entries_[entry.parent];
  if (!entry.avoids_parent(parent))
    entry.avoided_parents = {parent.identity.incarnation, entry.avoided_parents[0]};
}

Admission Roster::readmit_daemon(NodeId id, const Join& join) {
  RosterEntry& entry = entries_[id];
  const bool is_down = entry.health == Health::kDown;
  if (is_down) {
    ++entry.revival_count;
    unplanned_daemons_.insert(id);
  }
  // A repeated first join shows only that the reply was late, and nothing about the parent.
  if (entry.parent == kNoNode || !join.has_been_admitted) return {.needs_plan = is_down};
  const RosterEntry& parent = entries_[entry.parent];
  const bool is_cut_off =
      parent.has_failed() || (parent.health == Health::kUp && entry.health != Health::kUp);
  // One join may precede the parent's reconnection after a partition. A second shows a lasting cut.
  if (!is_cut_off || ++entry.rejoin_count < 2) return {.needs_plan = is_down};
  if (parent.has_failed()) {
    entry.needs_live_parent = true;
  } else {
    avoid_parent(id);
  }
  return {.needs_plan = true};
}

Result<uint64_t> Roster::check_join(const Join& join) const {
  const DaemonIdentity& identity = join.identity;
  if (const Status status = check_identity(identity); !status) return forward_error(status);
  if (const auto minimum = min_generations_.find(identity.name);
      minimum != min_generations_.end() && join.generation != 0 && join.generation < minimum->second) {
    if (!join.has_been_admitted) return first_generation_ + 1;
    return make_error(EEXIST, "daemon '{}' was replaced under an earlier front end", identity.name);
  }
  const RosterEntry* holder = find_entry(identity.name);
  if (holder == nullptr) return 0;
  const RosterEntry& entry = *holder;
  if (entry.identity.role != identity.role) {
    return make_error(EEXIST, "daemon name '{}' is in use with another role", identity.name);
  }
  const bool is_new = identity.incarnation != entry.identity.incarnation;
  if (is_new && entry.identity.incarnation != 0) {
    const bool is_later = join.generation > entry.generation;
    // Invariant: a name never returns to an incarnation that has lost it, whatever the successor's health.
    // That incarnation lacks the writes that its successors have acknowledged. An admitted daemon is later
    // than the holder only if the saved roster is older than the replacement.
    if (join.has_been_admitted && (!is_later || entry.is_first_admission)) {
      return make_error(EEXIST, "daemon '{}' was replaced by process {} on {}", identity.name,
                        entry.identity.pid, entry.identity.host);
    }
    // Invariant: a replacement was alive after the holder's admission, because only then is its generation
    // offered. The delayed Join of a dead predecessor would otherwise evict the holder for good.
    if (!is_later) return std::max(entry.generation, first_generation_) + 1;
  }
  return 0;
}

bool Roster::changes_entry(const Join& join) const {
  if (check_join(join) != uint64_t{0}) return false;
  const NodeId id = find_daemon(join.identity.name);
  return id == kNoNode || entries_[id].identity.incarnation != join.identity.incarnation;
}

RosterEntry Roster::make_entry(const Join& join) const {
  const RosterEntry* previous = find_entry(join.identity.name);
  return {.identity = join.identity,
          .is_from_lost_roster =
              is_lost_plan(join.plan) || (previous != nullptr && previous->is_from_lost_roster),
          .generation = join.generation != 0 ? join.generation : first_generation_,
          .is_first_admission = !join.has_been_admitted,
          .first_plan_number = plan_number_ + 1,
          .parent = previous != nullptr ? previous->parent : kNoNode};
}

Result<Admission> Roster::join_daemon(const Join& join) {
  const DaemonIdentity& identity = join.identity;
  record_lost_plan(join.plan);
  const Result<uint64_t> offered_generation = check_join(join);
  if (!offered_generation) return forward_error(offered_generation);
  if (*offered_generation != 0) return Admission{.offered_generation = *offered_generation};
  if (const NodeId id = find_daemon(identity.name);
      id != kNoNode && entries_[id].identity.incarnation == identity.incarnation)
    return readmit_daemon(id, join);
  const NodeId id = add_daemon(identity.name, identity.role);
  entries_[id] = make_entry(join);
  log_event("{} joined from {}, PID {} on {}", identity.name, identity.address, identity.pid, identity.host);
  set_listed(id, true);
  set_health(id, std::nullopt, {});
  return Admission{.needs_plan = true};
}

void Roster::set_health(NodeId id, std::optional<Health> health, std::string reason) {
  RosterEntry& entry = entries_[id];
  entry.health = health;
  entry.reason = std::move(reason);
  up_daemons_.erase(id);
  failed_daemons_.erase(id);
  down_daemons_.erase(id);
  unreachable_daemons_.erase(id);
  if (health == Health::kDown) down_daemons_.insert(id);
  if (entry.has_failed()) failed_daemons_.insert(id);
  if (health != Health::kUp) return;
  up_daemons_.insert(id);
  entry.rejoin_count = 0;
}

RangeSet Roster::find_replaced_daemons(const RangeSet& daemons, uint32_t plan_number) const {
  RangeSet replaced;
  daemons.for_each([&](uint64_t id) {
    if (id >= entries_.size() || entries_[id].first_plan_number > plan_number) replaced.insert(id);
  });
  return replaced;
}

void Roster::record_unreachable(const RangeSet& daemons, uint32_t plan_number,
                                const RangeSet& silent_daemons) {
  silent_daemons_ = ((silent_daemons_ & unreachable_daemons_) - daemons) | (silent_daemons & daemons);
  unconfirmed_faults_ -= daemons;
  // The failure of one incarnation is no evidence about its successor.
  const RangeSet new_daemons = (daemons & (nodes_ | relays_)) - failed_daemons_;
  unreachable_daemons_ |= new_daemons - find_replaced_daemons(new_daemons, plan_number);
}

RangeSet Roster::choose_recheck_targets(uint64_t max_unmonitored_count) {
  const RangeSet suspects = (failed_daemons_ - down_daemons_) & nodes_;
  const RangeSet unmonitored = suspects - reported_faults_;
  unchecked_nodes_ = unchecked_nodes_ & unmonitored;
  if (unchecked_nodes_.empty()) unchecked_nodes_ = unmonitored;
  RangeSet targets = suspects & reported_faults_;
  for (uint64_t count = 0; count < max_unmonitored_count && !unchecked_nodes_.empty(); ++count) {
    targets.insert(unchecked_nodes_.front());
    unchecked_nodes_.erase(unchecked_nodes_.front());
  }
  return targets;
}

void Roster::record_replies(const RangeSet& nodes, uint32_t plan_number) {
  unreachable_daemons_ -= nodes;
  ((failed_daemons_ & nodes) - down_daemons_).for_each([&](uint64_t id) {
    if (update_health(id, Health::kUp, {}, plan_number) && reported_faults_.contains(id))
      unconfirmed_faults_.insert(id);
  });
}

bool Roster::record_cut_off_nodes(const RangeSet& nodes, TimePoint now, Duration min_duration) {
  bool needs_plan = false;
  (nodes & reported_faults_).for_each([&](uint64_t id) {
    // At the end of a partition, the front end may merely be the first to connect.
    const auto position = cut_times_.try_emplace(static_cast<NodeId>(id), now).first;
    if (now - position->second < min_duration || entries_[id].parent == kNoNode) return;
    cut_times_.erase(position);
    avoid_parent(static_cast<NodeId>(id));
    needs_plan = true;
  });
  return needs_plan;
}

bool Roster::update_health(uint64_t id, Health health, const std::string& reason, uint32_t plan_number) {
  // A route names a daemon by its ID, so an earlier one describes the previous incarnation.
  if (id >= entries_.size() || entries_[id].health == health || entries_[id].first_plan_number > plan_number)
    return false;
  if (health != Health::kUp || entries_[id].has_failed())
    log_event("{} is {}{}{}", entries_[id].identity.name, get_health_name(health), reason.empty() ? "" : ": ",
              reason);
  set_health(static_cast<NodeId>(id), health, reason);
  return true;
}

bool Roster::apply_report(const HealthReport& report) {
  bool has_relay_changed = false;
  const auto apply_health = [&](uint64_t id, Health health, const std::string& reason) {
    has_relay_changed |=
        update_health(id, health, reason, plan_number_) && entries_[id].identity.role == Role::kRelay;
  };
  (report.up - up_daemons_).for_each([&](uint64_t id) { apply_health(id, Health::kUp, {}); });
  std::erase_if(cut_times_, [&](const auto& cut) { return report.up.contains(cut.first); });
  reported_faults_ = {};
  for (const Fault& fault : report.faults) {
    reported_faults_ |= fault.daemons;
    // A relay that is cut off from healthy nodes reports them, so a health check must confirm each fault.
    unconfirmed_faults_ |= (fault.daemons & nodes_) - failed_daemons_ - unreachable_daemons_;
    (fault.daemons - unconfirmed_faults_).for_each([&](uint64_t id) {
      apply_health(id, fault.health, fault.reason);
    });
  }
  unconfirmed_faults_ = unconfirmed_faults_ & reported_faults_;
  // The parents of these nodes have failed too, as on one hung machine. Each new parent presumes its children
  // up, so operations would otherwise wait for them once for each level.
  (unreachable_daemons_ - report.up).for_each([&](uint64_t id) {
    apply_health(id, Health::kSuspect,
                 silent_daemons_.contains(id) ? "no answer from its host"
                                              : "no answer to an operation, or from its parent");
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
  ids.for_each([this](uint64_t id) { set_listed(static_cast<NodeId>(id), false); });
  return {};
}

void Roster::set_epoch(uint64_t epoch) {
  header_.epoch = epoch;
  has_unsaved_header_ = true;
}

uint64_t Roster::count_daemons(Role role, Health health) const {
  const RangeSet& daemons = role == Role::kNode ? nodes_ : relays_;
  if (health == Health::kSuspect) return (daemons - up_daemons_ - down_daemons_).size();
  return (daemons & (health == Health::kUp ? up_daemons_ : down_daemons_)).size();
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
