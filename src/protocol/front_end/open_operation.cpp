#include "protocol/front_end/open_operation.h"

#include "protocol/front_end/selector_split.h"
#include "protocol/front_end/targets.h"

namespace tgfs {
namespace {

struct OpenContext {
  Path path;
  OpenMode mode = OpenMode::kRead;
  RangeSet targets;
  MembershipBuilder builder;
};

tl::unexpected<Error> explain_empty_group(const OpenContext& context, const Membership& membership) {
  if (!membership.errors.empty()) return tl::unexpected(membership.errors.front().error);
  const std::string path = format_components(context.path);
  const FoldedSet& missing = membership.missing_nodes;
  if (context.builder.get_excluded_count() > 0 && missing.count == 0) {
    return make_error(ENOENT, "no match of '{}' satisfies where={}", path, context.path.options.where);
  }
  if (missing.count == 0) return make_error(ENOENT, "nothing matches '{}'", path);
  const bool may_exist = missing.count == context.targets.size() || context.builder.has_job_size();
  return make_error(may_exist ? EHOSTUNREACH : ENOENT,
                    "nothing matches '{}' on the nodes that answered; missing nodes: {}", path,
                    missing.names);
}

Share compute_share(const OpenContext& context, const Membership& membership) {
  if (context.builder.has_job_size()) {
    return {membership.table.names.size() + context.builder.get_excluded_count(),
            membership.missing_members.count, "ranks"};
  }
  return {context.targets.size() - membership.missing_nodes.count, membership.missing_nodes.count, "nodes"};
}

Result<Membership> finish_open(OpenContext& context, const Roster& roster, const Coverage& coverage) {
  auto membership = context.builder.build_membership(context.path, roster);
  if (!membership) return membership;
  RangeSet missing_nodes = context.targets - coverage.covered;
  for (const Failure& failure : coverage.failures) {
    const RangeSet nodes = failure.nodes & context.targets;
    missing_nodes |= nodes;
    membership->errors.push_back({.nodes = roster.format_names(nodes), .error = failure.error});
  }
  membership->missing_nodes = {missing_nodes.size(), roster.format_names(missing_nodes)};

  if (membership->nodes.empty()) return explain_empty_group(context, *membership);
  if (context.path.get_selector_count() == 0 && membership->nodes.size() > 1) {
    return make_error(EISDIR, "several nodes have '{}', so it is a directory of {}",
                      format_components(context.path), roster.format_names(membership->nodes));
  }
  if ((context.mode == OpenMode::kWrite || context.mode == OpenMode::kCreate) &&
      !context.builder.has_writable_member()) {
    return make_error(EACCES, "'{}' is not writable", format_components(context.path));
  }
  const Status status = check_quorum(context.path.options.quorum, membership->table.names.size(),
                                     compute_share(context, *membership));
  if (!status) return forward_error(status);
  return membership;
}

// Runs `open` after another trip, which finds the names of the long selector that each node has. A node that
// does not answer that trip within half of the time is missing.
void start_split_open(Coordinator& coordinator, const std::shared_ptr<SelectorSplitter>& splitter,
                      Exchange open) {
  const uint64_t number = coordinator.begin_operation();
  Exchange query{.operation_number = number,
                 .body = OpenOperation{splitter->format_candidate_path()},
                 .targets = open.targets,
                 .deadlines = coordinator.compute_deadlines(open.deadlines.timeout / 2),
                 .on_state = std::bind_front(&SelectorSplitter::add_candidates, splitter)};
  query.on_done = [&coordinator, splitter, number, open = std::move(open)](Coverage query_coverage) mutable {
    coordinator.end_operation(number);
    open.targets = query_coverage.covered;
    for (const Failure& failure : query_coverage.failures) open.targets -= failure.nodes;
    std::get<OpenOperation>(open.body).path = splitter->format_default_path();
    open.arguments = splitter->take_node_paths();
    open.on_done = [failures = std::move(query_coverage.failures),
                    on_done = std::move(open.on_done)](Coverage coverage) {
      for (const Failure& failure : failures) add_failure(coverage.failures, failure);
      on_done(std::move(coverage));
    };
    coordinator.start_exchange(std::move(open));
  };
  coordinator.start_exchange(std::move(query));
}

}  // namespace

Status check_quorum(const Quorum& quorum, uint64_t member_count, const Share& share) {
  if (!quorum.percent) {
    if (member_count >= quorum.member_count) return {};
    return make_error(EHOSTUNREACH, "quorum={} is not met: the open reached {} members", quorum.member_count,
                      member_count);
  }
  const uint64_t total_count = share.reached_count + share.missing_count;
  if (100.0 * static_cast<double>(share.reached_count) / static_cast<double>(total_count) >= *quorum.percent)
    return {};
  return make_error(EHOSTUNREACH, "quorum={}% is not met: the open reached {} of {} {}", *quorum.percent,
                    share.reached_count, total_count, share.unit);
}

void start_open(Coordinator& coordinator, const Path& path, OpenMode mode, Callback<OpenedGroup> on_done) {
  const auto context =
      std::make_shared<OpenContext>(OpenContext{path, mode, select_targets(coordinator.get_roster(), path)});
  const uint64_t number = coordinator.begin_operation();
  coordinator.add_group(number);
  auto report_group = [&coordinator, context, number,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    coordinator.end_operation(number);
    auto membership = finish_open(*context, coordinator.get_roster(), coverage);
    if (membership) return on_done(OpenedGroup{number, std::move(*membership)});
    coordinator.remove_group(number);
    on_done(forward_error(membership));
  };
  Path node_path = widen_node_selector(path);
  Exchange open{
      .operation_number = number,
      .body = OpenOperation{format_components(node_path), mode, path.options.where},
      .targets = context->targets,
      .deadlines = coordinator.compute_deadlines(path.options.timeout - path.options.lookup_duration),
      .on_state = [context](std::string_view state) { return context->builder.add_records(state); },
      .on_done = std::move(report_group)};
  if (const auto index = find_long_selector(node_path)) {
    start_split_open(coordinator, std::make_shared<SelectorSplitter>(std::move(node_path), *index),
                     std::move(open));
  } else {
    coordinator.start_exchange(std::move(open));
  }
}

}  // namespace tgfs
