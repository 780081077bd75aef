#include "protocol/front_end/open_operation.h"

#include "protocol/front_end/early_expiry.h"
#include "protocol/front_end/missing_nodes.h"
#include "protocol/front_end/open_states.h"
#include "protocol/front_end/pruned_exchange.h"
#include "protocol/front_end/rank_selection.h"
#include "protocol/front_end/split_open.h"
#include "protocol/front_end/targets.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

struct OpenContext {
  Path path;
  std::optional<OpenMode> mode;
  RangeSet targets;
  JobHistory& history;
  std::optional<OpenStates> states;      // Empty after the open.
  MembershipBuilder* builder = nullptr;  // That of `states`, once all have arrived.
  uint64_t pruned_node_count = 0;        // They are not in `targets`.
};

tl::unexpected<Error> explain_empty_group(const OpenContext& context, const Undecided& undecided) {
  const std::string path = format_components(context.path);
  const std::string& where = context.path.options.where;
  return make_no_match_error(context.builder->has_excluded_match()
                                 ? fmt::format("no match of '{}' satisfies where={}", path, where)
                                 : fmt::format("nothing matches '{}'", path),
                             undecided);
}

// The mount shows a directory that any node has, so the caller's `mkdir -p` cannot have made it on the
// others.
bool is_mount_write_to_all_nodes(const Path& path) {
  return path.options.will_apply_open_flags && has_node_selector(path) && !path.components[1].names &&
         path.options.where.empty() && has_literal_component(path, 2, "files");
}

// A missing node can make a single file a directory, or its rank ambiguous. It changes no other single file.
Status decide_single_file(const OpenContext& context, const Roster& roster, Membership& membership) {
  if (membership.nodes.size() > 1) {
    return make_error(EISDIR, "several nodes have '{}', so it is a directory of {}",
                      format_components(context.path), roster.format_names(membership.nodes));
  }
  if (!context.builder->is_exclusive() && !membership.undecided.empty())
    return make_shared_file_error(context.path, membership.undecided);
  // A node on which the rank is ambiguous answers with this error, whatever another node has.
  for (const ErrorRecord& cause : membership.undecided.causes) {
    if (cause.error.code == ENOTUNIQ)
      return make_error(ENOTUNIQ, "{} (on {})", cause.error.message, cause.nodes);
  }
  if (!membership.is_contestable) membership.undecided = {};
  return {};
}

RangeSet find_absent_ranks(OpenContext& context) {
  const RangeSet ranks = find_selected_ranks(context.path).value();
  const MembershipBuilder* builder = context.states->get_builder();
  return builder != nullptr
             ? builder->find_absent_ranks(context.path.components[1].text, ranks, context.history)
             : ranks;
}

void update_locator(JobLocator& locator, OpenContext& context) {
  const RangeSet& nodes = context.builder->get_nodes();
  if (!locator.is_worth_pruning(nodes.size())) return;
  const RangeSet absent_ranks = context.pruned_node_count > 0 ? RangeSet() : find_absent_ranks(context);
  locator.record_absent_ranks(context.path, absent_ranks);
  if (absent_ranks.empty()) locator.record_nodes(context.path, nodes);
}

Result<Membership> finish_open(OpenContext& context, const Roster& roster, JobLocator* locator,
                               Coverage coverage) {
  if (coverage.violation) return tl::unexpected(*coverage.violation);
  if (const Status status = context.states->finish_states(roster, coverage.failures); !status)
    return forward_error(status);
  context.builder = context.states->get_builder();
  if (locator != nullptr) update_locator(*locator, context);
  context.builder->append_node_failures(coverage.failures);
  auto membership = context.builder->build_membership(
      context.path, roster, context.history,
      {context.targets.size() + context.pruned_node_count, find_answering_nodes(coverage),
       find_missing_nodes(roster, context.targets, coverage), context.pruned_node_count > 0});
  if (!membership) return membership;
  if (membership->nodes.empty()) {
    if (auto refusal = find_refusal(roster, context.targets, coverage)) return tl::unexpected(*refusal);
    return explain_empty_group(context, membership->undecided);
  }
  if (!context.mode) return membership;
  if (!context.builder->is_exclusive()) qualify_duplicates(membership->table, roster);
  if (context.path.get_selector_count() == 0) {
    if (const Status status = decide_single_file(context, roster, *membership); !status)
      return forward_error(status);
  }
  if ((context.mode == OpenMode::kWrite || context.mode == OpenMode::kCreate) &&
      context.builder->get_write_access() == WriteAccess::kNone) {
    return make_error(EACCES, "'{}' is not writable", format_components(context.path));
  }
  if (const Status status = check_quorum(context.path.options.quorum, *membership); !status)
    return forward_error(status);
  return membership;
}

}  // namespace

void start_open(Coordinator& coordinator, JobHistory& history, const OpenParameters& parameters,
                Callback<OpenedGroup> on_done) {
  const auto& [path, mode, first_read, budget, fallback_budget, job_locator, cache, is_batch] = parameters;
  JobLocator* const locator = find_selected_ranks(path) ? job_locator : nullptr;
  const MemoryUse memory_use = mode ? choose_memory_use(path, *mode) : MemoryUse::kAny;
  const auto context = std::make_shared<OpenContext>(OpenContext{
      path, mode, select_targets(coordinator.get_roster(), path), history,
      OpenStates(std::make_shared<MemoryReservation>(budget, memory_use), fallback_budget, cache)});
  const uint64_t number = coordinator.begin_operation();
  coordinator.add_group(number);
  auto report_group = [&coordinator, &history, locator, context, number,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    // Invariant: the membership is built once, from the replies so far. A node that answers later holds its
    // matches until the close, but is no target of the group's operations.
    coordinator.end_operation(number);
    const Roster& roster = coordinator.get_roster();
    auto membership = finish_open(*context, roster, locator, coverage);
    const WriteAccess access = membership ? context->builder->get_write_access() : WriteAccess::kNone;
    const bool is_exclusive = membership && context->builder->is_exclusive();
    context->states.reset();
    coordinator.save_job_history(history.encode_jobs(roster));
    if (membership) return on_done(OpenedGroup{number, std::move(*membership), access, is_exclusive});
    coordinator.remove_group(number);
    on_done(forward_error(membership));
  };
  Path node_path = widen_node_selector(path);
  Exchange open{.operation_number = number,
                .body = OpenOperation{format_components(node_path), mode, path.options.where},
                .targets = context->targets,
                .deadlines = coordinator.compute_deadlines(path.options.get_open_timeout(),
                                                           path.options.skips_stragglers),
                .on_covered_state =
                    [context](const RangeSet& nodes, std::string_view state) {
                      if (context->states) context->states->add_state(nodes, state);
                      return Status();
                    },
                .on_done = std::move(report_group),
                .opens_upload = is_upload_path(path)};
  std::get<OpenOperation>(open.body).survey_kind = path.options.survey_kind;
  std::get<OpenOperation>(open.body).memory_use = memory_use;
  std::get<OpenOperation>(open.body).needs_directory =
      mode == OpenMode::kCreate && is_mount_write_to_all_nodes(path);
  if (!path.options.where.empty() && (is_batch || path.options.skips_stragglers))
    open.on_start = [&coordinator, number](GatherId id) { skip_stuck_members(coordinator, id, number); };
  if (first_read) {
    std::get<OpenOperation>(open.body).first_read = first_read->make_request(context->targets.size());
    open.on_first_read = std::bind_front(&FirstRead::add_result, first_read);
  }
  if (const auto index = find_long_selector(node_path)) {
    start_split_open(coordinator, SelectorSplitter(std::move(node_path), *index), std::move(open));
    return;
  }
  // A group that takes writes, as one of directories does, relies on no earlier answer.
  const bool may_prune = locator != nullptr && mode.value_or(OpenMode::kRead) == OpenMode::kRead &&
                         !path.options.needs_job_names();
  const auto location = may_prune ? locator->locate_ranks(path) : std::nullopt;
  if (!location) {
    coordinator.start_exchange(std::move(open));
    return;
  }
  start_pruned_exchange(coordinator, *locator, *location, std::move(open),
                        {.has_all_ranks = [context] { return find_absent_ranks(*context).empty(); },
                         .on_pruned =
                             [context, locator](const RangeSet& unasked_nodes) {
                               context->pruned_node_count = unasked_nodes.size();
                               context->targets -= unasked_nodes;
                               locator->count_pruned_open();
                             }});
}

}  // namespace tgfs
