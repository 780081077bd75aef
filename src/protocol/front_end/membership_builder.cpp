#include "protocol/front_end/membership_builder.h"

#include <algorithm>
#include <numeric>
#include <system_error>

#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

uint64_t count_names(std::span<const NameRun> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), uint64_t{0}, std::plus(),
                               [](const NameRun& run) { return uint64_t{run.count}; });
}

void append_runs(std::vector<NameRun>& runs, std::span<const NameRun> more, uint32_t repeat_count = 1) {
  for (; repeat_count > 0 && !more.empty(); --repeat_count) runs.insert(runs.end(), more.begin(), more.end());
}

bool extend_run(NameRun& run, const NameRun& next) {
  if (run.width == 0 || next.first != run.first + uint64_t{run.count} * run.stride ||
      uint64_t{run.count} + next.count > NameSet::kMaxSize ||
      std::tie(run.stride, run.width, run.prefix, run.suffix) !=
          std::tie(next.stride, next.width, next.prefix, next.suffix)) {
    return false;
  }
  run.count += next.count;
  return true;
}

// Returns whether each node's names continue those of the previous one.
bool is_block(std::span<const NameRun> node_runs, uint64_t number_step) {
  return node_runs.size() == 1 && node_runs[0].width > 0 &&
         number_step == uint64_t{node_runs[0].count} * node_runs[0].stride;
}

// Appends `node_runs` for each of `node_count` nodes.
void append_node_runs(std::vector<NameRun>& runs, std::span<NameRun> node_runs, uint32_t node_count,
                      uint64_t number_step) {
  if (is_block(node_runs, number_step)) node_runs[0].count *= std::exchange(node_count, 1);
  for (; node_count > 0; --node_count, node_runs[0].first += number_step) {
    for (const NameRun& run : node_runs) {
      if (runs.empty() || !extend_run(runs.back(), run)) runs.push_back(run);
    }
  }
}

bool is_job(const JobExtent& scope) { return scope.job_size > 0; }
bool is_job_without_size(const JobExtent& scope) { return is_job(scope) && !scope.is_size_known; }

// Appends the ranks that the size of a job implies. A rank in `members` is known not to be pruned.
void append_implied_ranks(std::vector<NameRun>& runs, const std::string& prefix, const JobExtent& scope,
                          const NameTable& members) {
  const NameRun all_ranks{.prefix = prefix, .count = scope.job_size};
  if (scope.pruned_ranks.empty()) return runs.push_back(all_ranks);
  for (const NameRun& run : members.find_missing({&all_ranks, 1})) {
    for (uint32_t index = 0; index < run.count; ++index) {
      const std::string name = get_name(run, index);
      if (!is_pruned(scope.pruned_ranks, name.substr(prefix.size()))) append_name(runs, name);
    }
  }
}

// Returns the names that `selector` asks for, or that a job's size implies, in each of `scopes`.
Result<std::vector<NameRun>> list_expected_names(const PathComponent& selector,
                                                 const std::map<std::string, JobExtent>& scopes,
                                                 const NameTable& members) {
  const std::vector<NameRun> requested = selector.names ? selector.names->get_runs() : std::vector<NameRun>{};
  std::vector<NameRun> expected;
  uint64_t count = 0;
  uint64_t expansion_bytes = 0;
  for (const auto& [prefix, scope] : scopes) {
    if (selector.names) expansion_bytes += selector.names->estimate_expansion_bytes(prefix.size());
    if (expansion_bytes > NameSet::kMaxExpansionBytes) {
      return make_error(E2BIG, "the selector has too many ranges to apply it in each of {} directories",
                        scopes.size());
    }
    count += selector.names ? count_names(requested) : scope.job_size;
    if (count > NameSet::kMaxSize) {
      return make_error(E2BIG, "the selectors name more than {} members", NameSet::kMaxSize);
    }
    if (expected.empty()) expected.reserve(requested.size());
    if (!selector.names && is_job(scope)) append_implied_ranks(expected, prefix, scope, members);
    for (const NameRun& run : requested) expected.emplace_back(run).prefix.insert(0, prefix);
  }
  return expected;
}

// The roster has one entry for all nodes of a lost roster that have not joined again.
uint64_t count_further_unknown_nodes(const Roster& roster) {
  return std::max<uint64_t>(roster.count_unknown_nodes(), 1) - 1;
}

}  // namespace

void qualify_duplicates(MemberTable& table, const Roster& roster) {
  const RangeSet duplicates = table.names.find_duplicates();
  if (duplicates.empty()) return;
  std::vector<NameRun> runs;
  for (uint32_t index = 0; index < table.names.size(); ++index) {
    std::string name = table.names.get_name(index);
    if (duplicates.contains(index)) {
      name = fmt::format("{}/{}", roster.get_entries()[table.get_node(index)].identity.name, name);
    }
    append_name(runs, name);
  }
  table.names = NameTable(std::move(runs));
}

Status MembershipBuilder::add_records(std::string_view state) {
  const size_t previous_size = nodes_.size();
  Status status = for_each_open_span(state, [&](const OpenSpan& span, const OpenRecord& record) {
    add_members(span, record.members, record.ranks.stopped_indexes);
    add_record(span, record);
  });
  // Invariant: the nodes of a malformed state have no members.
  if (!status) nodes_.resize(previous_size);
  return status;
}

void MembershipBuilder::add_cause(Causes& causes, const OpenSpan& span, Absence absence) {
  if (causes.size() >= kMaxDistinctFailureCount && !causes.contains(absence.cause))
    absence.cause.message = std::generic_category().message(absence.cause.code);
  AffectedNames& affected = causes[absence.cause];
  append_runs(affected.names, absence.names, span.node_count);
  affected.nodes.insert_range(span.first_node, uint64_t{span.first_node} + span.node_count);
}

void MembershipBuilder::add_members(const OpenSpan& span, std::span<const NameRun> members,
                                    const std::optional<RangeSet>& stopped_indexes) {
  if (members.empty()) return;
  const auto begin = static_cast<uint32_t>(runs_.size());
  append_runs(runs_, members);
  nodes_.push_back({span.first_node, span.node_count, count_names(members), begin,
                    static_cast<uint32_t>(runs_.size()), span.number_step, stopped_indexes});
}

void MembershipBuilder::add_record(const OpenSpan& span, const OpenRecord& record) {
  append_runs(excluded_, record.excluded, span.node_count);
  claims_->add_claims(span, get_claim_base(record.members), record.ranks.claims);
  for (const Absence& absence : record.undecided)
    add_cause(absence.names.empty() ? node_failures_ : undecided_, span, absence);
  for (const RankAbsence& absence : record.ranks.absences) absences_.emplace_back(span, absence);
  if (!record.ranks.resolved_job_name.empty()) {
    nodes_by_resolved_job_[record.ranks.resolved_job_name].insert_range(
        span.first_node, uint64_t{span.first_node} + span.node_count);
  }
  if (span.repeats_record) return;
  job_names_.insert(record.ranks.job_names.begin(), record.ranks.job_names.end());
  write_access_ = std::max(write_access_, record.write_access);
  is_exclusive_ &= record.is_exclusive;
  is_contestable_ |= record.ranks.is_contestable;
  if (record.scopes == previous_scopes_ && record.ranks.extents == previous_extents_) return;
  previous_scopes_ = record.scopes;
  previous_extents_ = record.ranks.extents;
  for (const SelectorScope& scope : record.scopes) scopes_[scope.selector_index][scope.prefix];
  for (const JobExtent& extent : record.ranks.extents) {
    if (extent.scope_index >= record.scopes.size()) throw DecodeError("a job's extent has no scope");
    const SelectorScope& scope = record.scopes[extent.scope_index];
    JobExtent& merged = scopes_[scope.selector_index][scope.prefix];
    // Without a size, each node knows only its own highest rank. The maximum does not depend on the replies'
    // order.
    merged.job_size = std::max(merged.job_size, extent.job_size);
    merged.is_size_known |= extent.is_size_known;
    merged.pruned_ranks = std::max(merged.pruned_ranks, extent.pruned_ranks);
    merged.job_name = std::max(merged.job_name, extent.job_name);
    if (extent.run_id != 0 && !extent.job_name.empty())
      run_ids_by_job_[extent.job_name].insert(extent.run_id);
  }
}

uint64_t MembershipBuilder::count_storage_bytes() const {
  constexpr uint64_t kBytesPerMapEntry = 256;
  uint64_t run_count = runs_.size() + excluded_.size();
  uint64_t entry_count = absences_.size() + job_names_.size() + nodes_by_resolved_job_.size();
  for (const auto& [selector_index, scopes] : scopes_) entry_count += scopes.size();
  for (const auto& [cause, affected] : undecided_) run_count += affected.names.size();
  return run_count * sizeof(NameRun) + entry_count * kBytesPerMapEntry + claims_->count_storage_bytes() +
         (matches_ ? tgfs::count_storage_bytes(*matches_) : 0);
}

Status MembershipBuilder::finish_records(const Roster& roster) {
  return build_table(roster).map([this](Membership matches) {
    matches.survey = build_survey(matches.table);
    matches.is_contestable = is_contestable_;
    if (!excluded_.empty()) matches.excluded_names.emplace(std::exchange(excluded_, {}));
    matches_ = std::make_shared<const Membership>(std::move(matches));
    nodes_ = std::vector<NodeRuns>();
    runs_ = std::vector<NameRun>();
    classify_absences();
  });
}

RangeSet MembershipBuilder::find_absent_ranks(const std::string& job_name, RangeSet ranks,
                                              const JobHistory& history) const {
  // An alias may name another job on another node, and an ambiguity ends only with the answers of all its
  // nodes.
  if ((matches_ ? matches_->nodes.empty() : nodes_.empty()) || nodes_by_resolved_job_.size() != 1 ||
      !nodes_by_resolved_job_.contains(job_name) || !history.get_ambiguous_ranks(job_name).ranks.empty())
    return ranks;
  if (const auto scopes = scopes_.find(0); scopes != scopes_.end()) {
    const auto scope = scopes->second.find("");
    if (scope != scopes->second.end() && scope->second.is_size_known)
      ranks.erase_range(scope->second.job_size, UINT64_MAX);
  }
  return ranks - claims_->find_sole_ranks(job_name);
}

void MembershipBuilder::append_node_failures(std::vector<Failure>& failures) const {
  for (const auto& [cause, affected] : node_failures_)
    add_failure(failures, {.error = cause, .nodes = affected.nodes});
}

Result<Membership> MembershipBuilder::build_membership(const Path& path, const Roster& roster,
                                                       JobHistory& history, OpenTargets targets) {
  Result<Membership> membership = *matches_;
  auto removed_indexes = find_other_jobs(path, *membership);
  if (!removed_indexes) return forward_error(removed_indexes);
  const NameTable names = membership->table.names;
  for (const auto& [indexes, nodes, cause] :
       claims_->find_conflicts(*membership, roster, targets.answering_nodes, history)) {
    undecided_[cause] = {names.select_runs(indexes - *removed_indexes), nodes};
    *removed_indexes |= indexes;
  }
  if (!removed_indexes->empty())
    *membership = select_indexes(*membership, RangeSet::from_range(0, names.size()) - *removed_indexes);
  apply_earlier_job_sizes(history, targets.undecided.missing_nodes.count > 0 || targets.is_pruned);
  membership->survey = matches_->survey;
  membership->excluded_names = matches_->excluded_names;
  const auto missing = find_missing_members(path, membership->table.names);
  if (!missing) return forward_error(missing);
  explain_missing_members(path, *missing, roster, targets.undecided);
  membership->undecided = std::move(targets.undecided);
  membership->shares = compute_shares(path, *membership, targets.count, roster);
  return membership;
}

Result<Membership> MembershipBuilder::build_table(const Roster& roster) {
  Membership membership;
  std::vector<uint32_t>& offsets = membership.table.offsets;
  offsets.reserve(roster.get_entries().size() + 1);
  std::vector<NameRun> runs;
  size_t run_count = 0;
  for (const NodeRuns& entry : nodes_) {
    const auto node_runs = std::span(runs_).subspan(entry.begin, entry.end - entry.begin);
    run_count += is_block(node_runs, entry.number_step) ? 1 : node_runs.size() * entry.node_count;
  }
  runs.reserve(std::min(run_count, runs_.size() + roster.get_entries().size()));
  std::ranges::sort(nodes_, {}, &NodeRuns::node);
  for (const NodeRuns& entry : nodes_) {
    const uint64_t end_node = uint64_t{entry.node} + entry.node_count;
    if (end_node > roster.get_entries().size())
      return make_error(EBADMSG, "unknown node ID {}", end_node - 1);
    if (offsets.back() + entry.members_per_node * entry.node_count > NameSet::kMaxSize)
      return make_error(E2BIG, "the group has more than {} members", NameSet::kMaxSize);
    offsets.resize(entry.node + 1, offsets.back());
    while (offsets.size() <= end_node)
      offsets.push_back(offsets.back() + static_cast<uint32_t>(entry.members_per_node));
    append_node_runs(runs, std::span(runs_).subspan(entry.begin, entry.end - entry.begin), entry.node_count,
                     entry.number_step);
    membership.nodes.insert_range(entry.node, end_node);
  }
  membership.table.names = NameTable(std::move(runs));
  return membership;
}

JobSurvey MembershipBuilder::build_survey(const MemberTable& table) const {
  JobSurvey survey{{job_names_.begin(), job_names_.end()}};
  RangeSet indexes;
  for (const NodeRuns& entry : nodes_) {
    if (!entry.stopped_indexes) return survey;
    for (NodeId node = entry.node; !entry.stopped_indexes->empty() && node < entry.node + entry.node_count;
         ++node) {
      for (const Range& range : entry.stopped_indexes->get_ranges())
        indexes.insert_range(table.offsets[node] + range.begin, table.offsets[node] + range.end);
    }
  }
  survey.stopped_members = table.names.format_names(indexes);
  return survey;
}

// Invariant: the ranks of a group belong to one job.
Result<RangeSet> MembershipBuilder::find_other_jobs(const Path& path, const Membership& membership) {
  if (nodes_by_resolved_job_.size() <= 1) return {};
  const size_t depth = is_merged_path(path) ? 1 : 3;
  const std::string name =
      path.components.size() > depth ? path.components[depth].text : format_components(path);
  std::vector<std::string_view> jobs;
  for (const auto& [job, nodes] : nodes_by_resolved_job_) jobs.emplace_back(job);
  const Error cause{ENOTUNIQ, fmt::format("'{}' names several jobs: {:.1000}", name,
                                          fmt::to_string(fmt::join(jobs, ", ")))};
  if (!nodes_by_resolved_job_.contains(name)) return tl::unexpected(cause);
  const MemberTable& table = membership.table;
  const RangeSet other_nodes = membership.nodes - nodes_by_resolved_job_.at(name);
  RangeSet indexes;
  other_nodes.for_each(
      [&](uint64_t node) { indexes.insert_range(table.offsets[node], table.offsets[node + 1]); });
  if (!indexes.empty()) absent_ranks_[cause] = {table.names.select_runs(indexes), other_nodes};
  return indexes;
}

void MembershipBuilder::classify_absences() {
  // A selector's missing ranks follow from the members, but a literal rank may merely lack the file.
  const bool has_literal_ranks = !has_scope(is_job);
  for (auto& [span, absence] : std::exchange(absences_, {})) {
    const bool is_ambiguous = absence.cause.code == ENOTUNIQ;
    Absence named{.cause = std::move(absence.cause)};
    if (!absence.rank) {
      add_cause(unidentified_ranks_, span, std::move(named));
    } else if (is_ambiguous || !has_literal_ranks || !claims_->has_claim(*absence.rank)) {
      append_name(named.names, absence.name);
      add_cause(is_ambiguous ? undecided_ : absent_ranks_, span, std::move(named));
    }
  }
}

// A node on which all ranks have exited no longer has the job.
void MembershipBuilder::apply_earlier_job_sizes(JobHistory& history, bool has_missing_nodes) {
  if (run_ids_by_job_.empty()) return;
  for (auto& [selector_index, scopes] : scopes_) {
    for (auto& [prefix, scope] : scopes) {
      const auto run_ids = run_ids_by_job_.find(scope.job_name);
      if (is_job_without_size(scope) && run_ids != run_ids_by_job_.end())
        scope.job_size =
            history.update_size(scope.job_name, scope.job_size, run_ids->second, has_missing_nodes);
    }
  }
}

Result<std::vector<NameRun>> MembershipBuilder::find_missing_members(const Path& path,
                                                                     const NameTable& members) const {
  const auto remove_decided_names = [&](std::span<const NameRun> names) {
    std::vector<NameRun> rest = members.find_missing(names);
    if (matches_->excluded_names) rest = matches_->excluded_names->find_missing(rest);
    return rest;
  };
  std::vector<NameRun> missing = list_undecided_names();
  uint32_t selector_index = 0;
  for (const PathComponent& component : path.components) {
    if (!component.is_selector) continue;
    const auto scopes = scopes_.find(selector_index++);
    if (scopes == scopes_.end()) break;
    auto expected = list_expected_names(component, scopes->second, members);
    if (!expected) return expected;
    // A selector before the last matched the prefixes of the next selector's scopes.
    std::vector<NameRun> matched;
    if (const auto next = scopes_.find(selector_index); next != scopes_.end()) {
      for (const auto& [prefix, scope] : next->second)
        append_name(matched, prefix.substr(0, prefix.size() - 1));
    }
    // Each step replaces its input, because a long selector makes these large.
    *expected = remove_decided_names(*expected);
    if (!matched.empty()) *expected = NameTable(std::move(matched)).find_missing(*expected);
    append_runs(missing, *expected);
  }
  // No selector implies a rank that the path names literally.
  if (absent_ranks_.empty() || has_scope(is_job)) return missing;
  for (const auto& [cause, affected] : absent_ranks_)
    append_runs(missing, remove_decided_names(affected.names));
  return missing;
}

void MembershipBuilder::explain_missing_members(const Path& path, const std::vector<NameRun>& missing,
                                                const Roster& roster, Undecided& undecided) const {
  undecided.missing_members = fold_runs(missing);
  const auto add_record = [&](const Error& cause, std::span<const NameRun> names, const RangeSet& nodes) {
    undecided.causes.push_back(
        {fold_runs(names).names, roster.format_names(nodes & roster.get_nodes()), cause});
  };
  for (const auto& [cause, affected] : undecided_) add_record(cause, affected.names, affected.nodes);
  const NameTable missing_names(absent_ranks_.empty() ? std::vector<NameRun>() : missing);
  for (const auto& [cause, affected] : absent_ranks_) {
    // A rank that has exited on one node may have restarted on another.
    const auto names = NameTable(missing_names.find_missing(affected.names)).find_missing(affected.names);
    if (!names.empty()) add_record(cause, names, affected.nodes);
  }
  // Without a size, a job may have ranks above the highest that was found. A node's part has no size.
  if (missing.empty() && is_merged_path(path) && !has_scope(is_job_without_size)) return;
  for (const auto& [cause, affected] : unidentified_ranks_) add_record(cause, {}, affected.nodes);
}

std::vector<Share> MembershipBuilder::compute_shares(const Path& path, const Membership& membership,
                                                     uint64_t target_count, const Roster& roster) const {
  const Undecided& undecided = membership.undecided;
  const uint64_t decided_count =
      membership.table.names.size() + (membership.excluded_names ? membership.excluded_names->size() : 0);
  const bool has_job = has_scope(is_job);
  std::vector<Share> shares{{decided_count, undecided.missing_members.count, has_job ? "ranks" : "members"}};
  // The size of a single job shows what the missing nodes have of it.
  if (has_job && !has_scope(is_job_without_size) && path.get_selector_count() == 1) return shares;
  // A node that the selector names counts even if the roster lacks it.
  const bool has_named_nodes = has_node_selector(path) && path.components[1].names;
  // A literal name stands for one node at most.
  const bool is_one_node =
      !is_merged_path(path) && path.components.size() > 1 && !path.components[1].is_selector;
  const uint64_t further_count = is_one_node ? 0 : count_further_unknown_nodes(roster);
  const uint64_t node_count =
      has_named_nodes ? count_names(path.components[1].names->get_runs()) : target_count + further_count;
  const uint64_t reached_count = target_count - undecided.missing_nodes.count;
  shares.push_back({reached_count, node_count - reached_count, "nodes"});
  return shares;
}

std::vector<NameRun> MembershipBuilder::list_undecided_names() const {
  std::vector<NameRun> names;
  for (const auto& [cause, affected] : undecided_) append_runs(names, affected.names);
  return names;
}

bool MembershipBuilder::has_scope(bool (*predicate)(const JobExtent&)) const {
  return std::ranges::any_of(scopes_, [predicate](const auto& selector) {
    return std::ranges::any_of(selector.second,
                               [predicate](const auto& entry) { return predicate(entry.second); });
  });
}

}  // namespace tgfs
