#include "protocol/front_end/accounting.h"

#include <map>

namespace tgfs {

Accounting::Accounting(const Membership& membership, const Roster& roster, const Coverage& coverage,
                       Duration timeout, bool is_write)
    : membership_(membership), roster_(roster) {
  members_.front() = RangeSet::from_range(0, membership.table.names.size());
  for (const Failure& failure : coverage.failures) {
    const Outcome outcome = std::min(failure.outcome, Outcome::kUnknown);
    exclude_members(find_indexes(failure.nodes, failure.members), outcome, failure.error);
  }
  const RangeSet absent = membership.nodes - coverage.covered;
  if (absent.empty()) return;
  const Error timeout_error{ETIMEDOUT,
                            fmt::format("no reply within the timeout of {}", format_duration(timeout))};
  // Invariant: a write is `failed` on an absent node only if it was never sent there. A node that is down now
  // may have applied it first, and one that is silent may still receive it.
  if (is_write) exclude_failed_nodes(coverage.skipped, Outcome::kFailed, Outcome::kFailed, timeout_error);
  const Outcome down_outcome = is_write ? Outcome::kUnknown : Outcome::kFailed;
  const Outcome other_outcome = is_write ? Outcome::kUnknown : Outcome::kTimedOut;
  exclude_failed_nodes(coverage.unreachable, down_outcome, other_outcome,
                       {EHOSTUNREACH, "the node server stopped answering its parent"});
  exclude_failed_nodes(absent, down_outcome, other_outcome, timeout_error);
}

RangeSet Accounting::find_indexes(const RangeSet& nodes, const RangeSet& packed_member_ids) const {
  const MemberTable& table = membership_.table;
  RangeSet indexes;
  for (const Range& range : nodes.get_ranges()) {
    const Range members = table.get_indexes(range);
    indexes.insert_range(members.begin, members.end);
  }
  for (const Range& range : packed_member_ids.get_ranges()) {
    const MemberId first = unpack_member_id(range.begin);
    const MemberId last = unpack_member_id(range.end - 1);
    if (table.contains(first) && table.contains(last)) {
      indexes.insert_range(table.get_index(first), table.get_index(last) + 1);
    }
  }
  return indexes;
}

void Accounting::exclude_failed_nodes(const RangeSet& nodes, Outcome down_outcome, Outcome other_outcome,
                                      const Error& default_error) {
  const Error down_error{EHOSTDOWN, "the node server is down; `tgfs status` gives the cause"};
  std::map<Error, RangeSet> nodes_by_error;
  nodes.for_each([&](uint64_t node) {
    const RosterEntry& entry = roster_.get_entries()[node];
    if (entry.health == Health::kSuspect) {
      nodes_by_error[{ETIMEDOUT, entry.reason}].insert(node);
    } else {
      nodes_by_error[entry.health == Health::kDown ? down_error : default_error].insert(node);
    }
  });
  for (const auto& [error, failed_nodes] : nodes_by_error) {
    exclude_members(find_indexes(failed_nodes), error == down_error ? down_outcome : other_outcome, error);
  }
}

void Accounting::exclude_members(const RangeSet& indexes, Outcome outcome, Error error) {
  const RangeSet excluded = indexes & members_.front();
  if (excluded.empty()) return;
  members_.front() -= excluded;
  members_.at(static_cast<size_t>(outcome)) |= excluded;
  errors_.push_back({membership_.table.names.format_names(excluded),
                     roster_.format_names(find_nodes(membership_, excluded)), std::move(error)});
}

Status Accounting::check_partition() const {
  RangeSet all_members;
  uint64_t outcome_count = 0;
  for (const RangeSet& members : members_) {
    all_members |= members;
    outcome_count += members.size();
  }
  const uint64_t member_count = membership_.table.names.size();
  if (outcome_count != member_count || all_members != RangeSet::from_range(0, member_count)) {
    return make_violation("{} members have {} outcomes for {} distinct members", member_count, outcome_count,
                          all_members.size());
  }
  if (errors_.empty() && members_.front().size() != member_count) {
    return make_violation("a member that is not ok has no cause");
  }
  return {};
}

bool Accounting::is_complete() const { return errors_.empty() && membership_.undecided.empty(); }

}  // namespace tgfs
