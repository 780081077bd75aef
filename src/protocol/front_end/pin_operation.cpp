#include "protocol/front_end/pin_operation.h"

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/rank_claims.h"

namespace tgfs {
namespace {

Status check_pinned_quorum(const Quorum& quorum, const Accounting& accounting) {
  // Without an explicit quorum, a result names the members although all have exited or lack the file.
  if (!quorum.is_explicit) return {};
  const Membership& membership = accounting.get_membership();
  const RangeSet& indexes = accounting.get_members(Outcome::kOk);
  const RangeSet failed_indexes = RangeSet::from_range(0, membership.table.names.size()) - indexes;
  Membership pinned = select_indexes(membership, indexes);
  pinned.undecided = membership.undecided;
  pinned.shares = {
      {indexes.size(), failed_indexes.size() + membership.undecided.missing_members.count, "members"}};
  const uint64_t lost_node_count = membership.nodes.size() - pinned.nodes.size();
  for (const auto& [reached_count, missing_count, unit] : membership.shares) {
    if (unit == "nodes")
      pinned.shares.push_back({reached_count - lost_node_count, missing_count + lost_node_count, unit});
  }
  pinned.undecided.missing_members = fold_runs(membership.table.names.select_runs(failed_indexes));
  pinned.undecided.causes = accounting.get_errors();
  return check_quorum(quorum, pinned);
}

// Returns the membership whose selections apply to the pinned files. `late_nodes` get empty ones: a node that
// runs the operation after the open has returned could find a later process or file.
std::shared_ptr<const Membership> select_pinned_files(std::shared_ptr<const Membership> membership,
                                                      const RangeSet& late_nodes,
                                                      const RankConflict& conflict, const Roster& roster) {
  if (late_nodes.empty() && conflict.indexes.empty() && membership->selections.empty()) return membership;
  auto pinned = std::make_shared<Membership>(*membership);
  pinned->selections.clear();
  if (!conflict.indexes.empty()) {
    const NameTable& names = membership->table.names;
    *pinned = select_indexes(*pinned, RangeSet::from_range(0, names.size()) - conflict.indexes);
    Undecided& undecided = pinned->undecided = membership->undecided;
    std::vector<NameRun> missing = names.select_runs(conflict.indexes);
    undecided.causes.push_back(
        {fold_runs(missing).names, roster.format_names(conflict.nodes), conflict.cause});
    if (undecided.missing_members.count > 0)
      std::ranges::copy(NameSet::parse(undecided.missing_members.names).value().get_runs(),
                        std::back_inserter(missing));
    undecided.missing_members = fold_runs(missing);
  }
  // No late node has a selection yet, because it has claimed no rank.
  late_nodes.for_each(
      [&](uint64_t node) { pinned->selections.emplace_back(node, encode_value(RangeSet())); });
  std::ranges::sort(pinned->selections);
  return pinned;
}

Status add_pin_records(std::string_view state, const Membership& membership, PinnedFiles& files,
                       RankClaims& claims) {
  return catch_decode_error([&]() -> Status {
    for (ByteReader reader(state); reader.get_remaining_size() > 0;) {
      PinRecord record;
      reader.read(record);
      files.write_access = std::max(files.write_access, record.write_access);
      for (const QualifiedRank& rank : record.visited_ranks) claims.add_claim(rank, record.node, {});
      if (record.implied_ranks.empty() || !membership.nodes.contains(record.node)) continue;
      const Range indexes = membership.table.get_indexes({record.node, record.node + 1});
      for (const auto& [position, rank] : record.implied_ranks) {
        if (const uint64_t index = indexes.begin + position; index < indexes.end)
          claims.add_claim(rank, record.node, RangeSet::from_range(index, index + 1));
      }
    }
    return {};
  });
}

// A node with several claimants fails its lookup, and claims no rank. That makes the rank ambiguous in the
// same directory of each other node.
void add_local_conflicts(const Accounting& accounting, const Roster& roster, const RangeSet& claimed_indexes,
                         RankConflict& conflict) {
  const MemberTable& table = accounting.get_membership().table;
  const auto get_unqualified_name = [&](uint64_t index) {
    const std::string prefix = roster.get_entries()[table.get_node(index)].identity.name + '/';
    const std::string name = table.names.get_name(index);
    return name.substr(name.starts_with(prefix) ? prefix.size() : 0);
  };
  std::set<std::string> ambiguous_names;
  for (const ErrorRecord& record : accounting.get_errors()) {
    if (record.error.code != ENOTUNIQ || record.members.empty()) continue;
    table.names.find_indexes(NameSet::parse(record.members).value()).for_each([&](uint64_t index) {
      ambiguous_names.insert(get_unqualified_name(index));
    });
  }
  claimed_indexes.for_each([&](uint64_t index) {
    if (!ambiguous_names.contains(get_unqualified_name(index))) return;
    conflict.indexes.insert(index);
    conflict.nodes.insert(table.get_node(index));
  });
}

Result<PinnedFiles> finish_pin(const PinParameters& parameters, const Roster& roster,
                               const Coverage& coverage, const RankClaims& claims, PinnedFiles files) {
  if (coverage.violation) return tl::unexpected(*coverage.violation);
  Accounting accounting(*parameters.membership, roster, coverage, parameters.options.timeout,
                        /*is_write=*/false);
  const std::vector<ErrorRecord>& errors = accounting.get_errors();
  if (accounting.get_members(Outcome::kOk).empty()) {
    const auto is_directory = [](const ErrorRecord& record) { return record.error.code == EISDIR; };
    if (!parameters.is_group || std::ranges::all_of(errors, is_directory))
      return tl::unexpected(errors.front().error);
  } else if (parameters.operation.mode != OpenMode::kRead && files.write_access == WriteAccess::kNone) {
    return make_error(EACCES, "'{}' is not writable",
                      fmt::join(parameters.operation.files.relative_path, "/"));
  }
  const RangeSet late_nodes = parameters.membership->nodes - coverage.covered;
  RankConflict conflict;
  if (parameters.job_history != nullptr) {
    conflict = claims.find_conflict(*parameters.job_history, coverage.covered,
                                    late_nodes | roster.get_failed_daemons());
    add_local_conflicts(accounting, roster, claims.collect_indexes(), conflict);
  }
  files.membership = select_pinned_files(parameters.membership, late_nodes, conflict, roster);
  if (files.membership->nodes.empty())
    return make_no_match_error("no member has the file", files.membership->undecided);
  accounting.exclude_members(conflict.indexes, Outcome::kFailed, conflict.cause);
  if (errors.empty()) return files;
  const ErrorRecord& record = errors.front();
  files.member_error = {record.error.code, fmt::format("{}: {}", record.members, record.error.message)};
  return check_pinned_quorum(parameters.options.quorum, accounting).map([&] { return files; });
}

}  // namespace

void start_pin(Coordinator& coordinator, const PinParameters& parameters, Callback<PinnedFiles> on_done) {
  const auto files = std::make_shared<PinnedFiles>(PinnedFiles{coordinator.begin_operation()});
  coordinator.add_group(files->group);
  const auto claims = std::make_shared<RankClaims>();
  for (const auto& entry : parameters.membership->ambiguous_ranks)
    entry.second.for_each([&](uint64_t node) { claims->add_claim(entry.first, node, {}); });
  auto add_state = [membership = parameters.membership, files, claims](std::string_view state) {
    return add_pin_records(state, *membership, *files, *claims);
  };
  auto report_files = [&coordinator, parameters, files, claims,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    coordinator.end_operation(files->group);
    const Result<PinnedFiles> result =
        finish_pin(parameters, coordinator.get_roster(), coverage, *claims, *files);
    if (!result) coordinator.remove_group(files->group);
    on_done(result);
  };
  coordinator.start_exchange(
      {.operation_number = files->group,
       .body = parameters.operation,
       .targets = parameters.membership->nodes,
       .arguments = parameters.membership->selections,
       .deadlines = coordinator.compute_deadlines(parameters.options.get_open_timeout()),
       .on_state = std::move(add_state),
       .on_done = std::move(report_files)});
}

}  // namespace tgfs
