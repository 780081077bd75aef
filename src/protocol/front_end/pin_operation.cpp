#include "protocol/front_end/pin_operation.h"

#include "protocol/front_end/accounting.h"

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

// A node that runs the operation after the open has returned could find a later process or file.
std::shared_ptr<const Membership> mark_late_nodes(std::shared_ptr<const Membership> membership,
                                                  const RangeSet& nodes) {
  if (nodes.empty()) return membership;
  auto marked = std::make_shared<Membership>(*membership);
  NodeArguments& selections = marked->selections;
  std::erase_if(selections, [&](const auto& selection) { return nodes.contains(selection.first); });
  nodes.for_each([&](uint64_t node) { selections.emplace_back(node, encode_value(RangeSet())); });
  std::ranges::sort(selections);
  return marked;
}

Result<PinnedFiles> finish_pin(const PinParameters& parameters, const Roster& roster,
                               const Coverage& coverage, PinnedFiles files) {
  if (coverage.violation) return tl::unexpected(*coverage.violation);
  const Accounting accounting(*parameters.membership, roster, coverage, parameters.options.timeout,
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
  files.membership = mark_late_nodes(parameters.membership, parameters.membership->nodes - coverage.covered);
  if (errors.empty()) return files;
  const ErrorRecord& record = errors.front();
  files.member_error = {record.error.code, fmt::format("{}: {}", record.members, record.error.message)};
  return check_pinned_quorum(parameters.options.quorum, accounting).map([&] { return files; });
}

}  // namespace

void start_pin(Coordinator& coordinator, const PinParameters& parameters, Callback<PinnedFiles> on_done) {
  const auto files = std::make_shared<PinnedFiles>(PinnedFiles{coordinator.begin_operation()});
  coordinator.add_group(files->group);
  auto add_state = [files](std::string_view state) {
    for (const char access : state)
      files->write_access = std::max(files->write_access, static_cast<WriteAccess>(access));
    return Status();
  };
  auto report_files = [&coordinator, parameters, files,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    coordinator.end_operation(files->group);
    const Result<PinnedFiles> result = finish_pin(parameters, coordinator.get_roster(), coverage, *files);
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
