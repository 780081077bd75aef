// The calls of GroupManager that let a group outlast its front end. The nodes keep the members, and the
// client keeps a checkpoint of all that the front end knows about them.
#include <set>

#include "protocol/front_end/checkpoint_format.h"
#include "protocol/front_end/group_manager.h"
#include "protocol/front_end/report.h"

namespace tgfs {
namespace {

// In JournalTable::kLineage. No operation or saved handle of the lineage has a higher number.
constexpr const char* kNumberBoundKey = "number_bound";

struct LineageRecord {
  uint32_t lineage_id = 0;
  uint64_t roster_id = 0;
  uint64_t daemon_count = 0;    // No checkpoint has a NodeId from this one on.
  uint64_t order_checksum = 0;  // Of those daemons.

  TGFS_FIELDS(lineage_id, roster_id, daemon_count, order_checksum)
};

uint64_t compute_order_checksum(std::span<const RosterEntry> entries) {
  uint64_t checksum = 0;
  for (const RosterEntry& entry : entries) checksum = 3 * checksum + compute_digest(entry.identity.name).low;
  return checksum;
}

// What the nodes must keep for a handle.
struct HandleRecord {
  OperationQueues::QueueId queue = 0;
  MemberFiles files;
  uint64_t client_key = 0;

  TGFS_FIELDS(queue, files, client_key)
};

// The member counts of consecutive nodes, as pairs of a count and its number of repetitions.
using MemberCounts = std::vector<std::pair<uint32_t, uint32_t>>;

struct SavedShare {
  uint64_t reached_count = 0;
  uint64_t missing_count = 0;
  std::string unit;

  TGFS_FIELDS(reached_count, missing_count, unit)
};

struct GroupCheckpoint {
  uint32_t lineage_id = 0;
  GroupHandle handle = 0;
  HandleRecord record;  // For a successor whose journal lacks it.
  std::string path;
  bool is_control = false;
  std::string_view membership;  // A SavedMembership.

  TGFS_FIELDS(lineage_id, handle, record, path, is_control, membership)
};

struct SavedMembership {
  MemberCounts member_counts;
  std::vector<SavedShare> shares;
  Membership membership;  // Without its table and shares.

  TGFS_FIELDS(member_counts, shares, membership)
};

MemberCounts count_members(const std::vector<uint32_t>& offsets) {
  MemberCounts counts;
  for (size_t node = 0; node + 1 < offsets.size(); ++node) {
    const uint32_t count = offsets[node + 1] - offsets[node];
    if (counts.empty() || counts.back().first != count) counts.emplace_back(count, 0);
    ++counts.back().second;
  }
  return counts;
}

Result<Membership> build_membership(SavedMembership saved, NameTable names, size_t daemon_count) {
  static std::set<std::string> units;  // Share::unit does not own its text.
  Membership& membership = saved.membership;
  std::vector<uint32_t>& offsets = membership.table.offsets;
  for (const auto& [member_count, node_count] : saved.member_counts) {
    for (uint32_t index = 0; index < node_count && offsets.size() <= daemon_count; ++index)
      offsets.push_back(offsets.back() + member_count);
  }
  membership.table.names = std::move(names);
  for (const SavedShare& share : saved.shares)
    membership.shares.push_back({share.reached_count, share.missing_count, *units.insert(share.unit).first});
  if (membership.table.names.size() != offsets.back() ||
      !RangeSet::from_range(0, offsets.size() - 1).includes(membership.nodes))
    return make_error(ESTALE, "the group has members on nodes that the roster lacks; open it again");
  return std::move(membership);
}

}  // namespace

uint32_t GroupManager::resume_lineage(std::shared_ptr<StateJournal> journal) {
  journal_ = std::move(journal);
  const Roster& roster = coordinator_.get_roster();
  const auto record = decode_value<LineageRecord>(journal_->load_records(JournalTable::kLineage)[""]);
  // Invariant: a NodeId of a checkpoint names the same daemon here. A lost or older roster reuses them.
  if (record && record->roster_id == roster.get_session_id() &&
      record->daemon_count <= roster.get_entries().size() &&
      record->order_checksum == compute_order_checksum(roster.get_entries().first(record->daemon_count))) {
    next_handle_ = coordinator_.continue_lineage(
        record->lineage_id,
        decode_value<uint64_t>(journal_->load_records(JournalTable::kLineage)[kNumberBoundKey]).value_or(0));
    inherit_handles();
  } else {
    journal_->clear_records();
  }
  coordinator_.set_number_bound_handler([this](uint64_t bound) {
    journal_->put_record(JournalTable::kLineage, kNumberBoundKey, encode_value(bound));
  });
  queues_.attach_journal(journal_, next_handle_);
  record_lineage();
  return coordinator_.get_session().lineage_id;
}

void GroupManager::inherit_handles() {
  StateJournal::Records owners = journal_->load_records(JournalTable::kLeaseOwners);
  for (const auto& [key, value] : journal_->load_records(JournalTable::kHandles)) {
    const HandleRecord record = decode_value<HandleRecord>(value).value();
    inherit_handle(decode_value<GroupHandle>(key).value(),
                   {.files = record.files, .queue = record.queue, .client_key = record.client_key},
                   decode_value<LeaseOwner>(owners[encode_value(record.queue)]).value_or(kNoLeaseOwner));
  }
  // An open does not wait for the standby, whose journal can therefore lack the latest handles.
  coordinator_.retain_earlier_groups(get_term(coordinator_.get_session().epoch) > 0);
  coordinator_.start_timer(coordinator_.get_time() + kInheritanceDuration, [this] {
    for (const GroupHandle id : std::exchange(unclaimed_handles_, {})) close_group(id);
    coordinator_.retain_earlier_groups(false);
  });
}

void GroupManager::inherit_handle(GroupHandle id, OpenHandle handle, LeaseOwner lease_owner) {
  queues_.inherit_queue(handle.queue, handle.files.group, lease_owner);
  if (handle.files.file_group != 0) coordinator_.add_group(handle.files.file_group);
  handle.has_abandoned_reads = std::make_shared<bool>(false);
  handles_[id] = std::move(handle);
  unclaimed_handles_.insert(id);
}

void GroupManager::close_unclaimed_groups(uint64_t client_key) {
  std::erase_if(unclaimed_handles_, [&](GroupHandle id) {
    if (handles_.at(id).client_key != client_key) return false;
    close_group(id);
    return true;
  });
}

void GroupManager::record_lineage() {
  const Roster& roster = coordinator_.get_roster();
  if (std::exchange(recorded_daemon_count_, roster.get_entries().size()) == roster.get_entries().size())
    return;
  journal_->put_record(
      JournalTable::kLineage, "",
      encode_value(LineageRecord{coordinator_.get_session().lineage_id, roster.get_session_id(),
                                 recorded_daemon_count_, compute_order_checksum(roster.get_entries())}));
}

std::string GroupManager::save_group(GroupHandle handle) {
  record_lineage();
  coordinator_.raise_number_bound(next_handle_);
  const OpenHandle& group = handles_.at(handle);
  const Membership& membership = *group.membership;
  const NameTable& names = membership.table.names;
  std::vector<SavedShare> shares;
  for (const Share& share : membership.shares)
    shares.push_back({share.reached_count, share.missing_count, std::string(share.unit)});
  const HandleRecord record{group.queue, group.files, group.client_key};
  journal_->put_record(JournalTable::kHandles, encode_value(handle), encode_value(record));
  std::string saved;  // As SavedMembership, without a copy of the membership.
  ByteWriter(saved).write(count_members(membership.table.offsets), shares, membership);
  const std::string checkpoint =
      encode_value(GroupCheckpoint{coordinator_.get_session().lineage_id, handle, record,
                                   format_components(group.path), group.is_control, saved});
  return encode_value(CheckpointParts{checkpoint, names.get_encoded_runs()});
}

Result<GroupHandle> GroupManager::restore_group(std::string_view bytes, const GroupOptions& options) {
  const Result<CheckpointParts> parts = decode_value<CheckpointParts>(bytes);
  const Result<GroupCheckpoint> checkpoint =
      parts ? decode_value<GroupCheckpoint>(parts->group) : forward_error(parts);
  Result<Path> path = checkpoint ? parse_path(checkpoint->path) : forward_error(checkpoint);
  if (!path) return forward_error(path);
  path->options = options;
  const GroupHandle id = checkpoint->handle;
  const bool is_same_lineage = checkpoint->lineage_id == coordinator_.get_session().lineage_id;
  if (const auto found = handles_.find(id);
      is_same_lineage && found != handles_.end() && std::exchange(found->second.may_be_restored, false)) {
    OpenHandle& handle = found->second;
    ++handle.owner_count;
    handle.is_restored = true;
    handle.has_abandoned_reads = std::make_shared<bool>(false);
    first_reads_.discard_stored_read(id);
    if (auto events = subscriptions_.extract(id)) events.mapped().cancel_read();
    return id;
  }
  const HandleRecord& record = checkpoint->record;
  const RangeSet& open_groups = coordinator_.get_session().open_groups;
  if (is_same_lineage && get_term(id) < get_term(next_handle_) && !handles_.contains(id) &&
      open_groups.contains(record.files.group) &&
      (record.files.file_group == 0 || open_groups.contains(record.files.file_group))) {
    journal_->put_record(JournalTable::kHandles, encode_value(id), encode_value(record));
    inherit_handle(id, {.files = record.files, .queue = record.queue, .client_key = record.client_key},
                   kNoLeaseOwner);
  }
  if (!is_same_lineage || unclaimed_handles_.erase(id) == 0)
    return make_error(ESTALE,
                      "the nodes have released the group since its front end was lost; open it again");
  OpenHandle& handle = handles_.at(id);
  handle.path = std::move(*path);
  handle.is_control = checkpoint->is_control;
  handle.is_restored = true;
  handle.open_deadline = coordinator_.get_time() + options.timeout;
  const auto build = [&](NameTable names) {
    return decode_value<SavedMembership>(checkpoint->membership).and_then([&](SavedMembership&& saved) {
      return build_membership(std::move(saved), std::move(names),
                              coordinator_.get_roster().get_entries().size());
    });
  };
  const auto restored =
      resources_.memberships.restore_membership(parts->names, compute_digest(checkpoint->membership), build);
  if (!restored) {
    close_group(id);
    return forward_error(restored);
  }
  handle.own_memory = std::make_shared<MemoryReservation>(resources_.budget);
  handle.memory = {*restored, (*restored)->memory.get()};
  handle.membership = {*restored, &(*restored)->membership};
  return id;
}

Report GroupManager::render_unknown_report(GroupHandle handle) {
  const OpenHandle& group = handles_.at(handle);
  const RangeSet& nodes = group.membership->nodes;
  const Error cause{ECONNRESET, "the front end was lost, or did not respond before the deadline"};
  const Coverage coverage{.covered = nodes,
                          .failures = {{.outcome = Outcome::kUnknown, .error = cause, .nodes = nodes}}};
  const GroupOptions& options = group.path.options;
  return render_write_report(
      /*operation=*/0,
      Accounting(*group.membership, coordinator_.get_roster(), coverage, options.timeout, /*is_write=*/true),
      options.format);
}

}  // namespace tgfs
