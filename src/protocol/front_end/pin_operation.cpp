#include "protocol/front_end/pin_operation.h"

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/missing_nodes.h"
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
                                                      std::span<const RankConflict> conflicts,
                                                      const Roster& roster) {
  if (late_nodes.empty() && conflicts.empty() && membership->selections.empty()) return membership;
  auto pinned = std::make_shared<Membership>(*membership);
  pinned->selections.clear();
  if (!conflicts.empty()) {
    const NameTable& names = membership->table.names;
    Undecided undecided = membership->undecided;
    RangeSet ambiguous_indexes;
    for (const auto& [indexes, nodes, cause] : conflicts) {
      undecided.causes.push_back({names.format_names(indexes), roster.format_names(nodes), cause});
      ambiguous_indexes |= indexes;
    }
    std::vector<NameRun> missing = names.select_runs(ambiguous_indexes);
    if (undecided.missing_members.count > 0)
      std::ranges::copy(NameSet::parse(undecided.missing_members.names).value().get_runs(),
                        std::back_inserter(missing));
    undecided.missing_members = fold_runs(missing);
    *pinned = select_indexes(*pinned, RangeSet::from_range(0, names.size()) - ambiguous_indexes);
    pinned->undecided = std::move(undecided);
  }
  // No late node has a selection yet, because it has claimed no rank.
  late_nodes.for_each(
      [&](uint64_t node) { pinned->selections.emplace_back(node, encode_value(RangeSet())); });
  std::ranges::sort(pinned->selections);
  return pinned;
}

Status add_pin_records(std::string_view state, PinnedFiles& files, RankClaims& claims) {
  return catch_decode_error([&]() -> Status {
    for (ByteReader reader(state); reader.get_remaining_size() > 0;) {
      PinRecord record;
      reader.read(record);
      files.write_access = std::max(files.write_access, record.write_access);
      claims.add_claims({record.node}, 0, record.claims);
    }
    return {};
  });
}

Result<PinnedFiles> finish_pin(const PinParameters& parameters, const Roster& roster, JobHistory& history,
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
  const auto conflicts =
      claims.find_conflicts(*parameters.membership, roster, find_answering_nodes(coverage), history);
  files.membership = select_pinned_files(parameters.membership, late_nodes, conflicts, roster);
  if (files.membership->nodes.empty())
    return make_no_match_error("no member has the file", files.membership->undecided);
  for (const RankConflict& conflict : conflicts)
    accounting.exclude_members(conflict.indexes, Outcome::kFailed, conflict.cause);
  if (errors.empty()) return files;
  const ErrorRecord& record = errors.front();
  files.member_error = {record.error.code, fmt::format("{}: {}", record.members, record.error.message)};
  return check_pinned_quorum(parameters.options.quorum, accounting).map([&] { return files; });
}

}  // namespace

void start_pin(Coordinator& coordinator, JobHistory& history, const PinParameters& parameters,
               Callback<PinnedFiles> on_done) {
  const auto files = std::make_shared<PinnedFiles>(PinnedFiles{coordinator.begin_operation()});
  coordinator.add_group(files->group);
  const auto claims = std::make_shared<RankClaims>();
  auto add_state = [files, claims](std::string_view state) {
    return add_pin_records(state, *files, *claims);
  };
  auto report_files = [&coordinator, &history, parameters, files, claims,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    coordinator.end_operation(files->group);
    const Result<PinnedFiles> result =
        finish_pin(parameters, coordinator.get_roster(), history, coverage, *claims, *files);
    if (!result) coordinator.remove_group(files->group);
    on_done(result);
  };
  coordinator.start_exchange({.operation_number = files->group,
                              .body = parameters.operation,
                              .targets = parameters.membership->nodes,
                              .arguments = parameters.membership->selections,
                              .deadlines = coordinator.compute_deadlines(
                                  parameters.options.get_open_timeout(), parameters.options.skips_stragglers),
                              .on_state = std::move(add_state),
                              .on_done = std::move(report_files)});
}

}  // namespace tgfs
