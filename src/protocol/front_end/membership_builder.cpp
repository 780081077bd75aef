#include "protocol/front_end/membership_builder.h"

#include <algorithm>
#include <numeric>
#include <system_error>

#include "base/common/parsing.h"
#include "protocol/front_end/job_alias.h"
#include "protocol/front_end/rank_claims.h"
#include "protocol/overlay/layout.h"
#include "protocol/overlay/open_state.h"

namespace tgfs {
namespace {

uint64_t count_names(std::span<const NameRun> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), uint64_t{0}, std::plus(),
                               [](const NameRun& run) { return uint64_t{run.count}; });
}

void append_runs(std::vector<NameRun>& runs, std::span<const NameRun> more, uint32_t repeat_count = 1) {
  for (; repeat_count > 0 && !more.empty(); --repeat_count) runs.insert(runs.end(), more.begin(), more.end());
}

// Appends `more` for each node of `span`, and the node of each new run to `nodes`.
void append_span_runs(std::vector<NameRun>& runs, std::vector<NodeId>& nodes, const OpenSpan& span,
                      std::span<const NameRun> more) {
  for (uint32_t offset = 0; offset < span.node_count && !more.empty(); ++offset) {
    append_runs(runs, more);
    nodes.resize(runs.size(), span.first_node + offset);
  }
}

// Returns the elements of `nodes` whose element of `runs` has a name at `indexes`. The first name has
// `first_index`.
RangeSet find_run_nodes(std::span<const NameRun> runs, std::span<const NodeId> nodes, const RangeSet& indexes,
                        uint64_t first_index) {
  RangeSet found;
  for (size_t index = 0; index < runs.size(); first_index += runs[index++].count) {
    if (!(indexes & RangeSet::from_range(first_index, first_index + runs[index].count)).empty())
      found.insert(nodes[index]);
  }
  return found;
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

bool is_job(const SelectorScope& scope) { return scope.job_size > 0; }
bool is_job_without_size(const SelectorScope& scope) { return is_job(scope) && !scope.is_size_known; }

// Renames each member whose name occurs more than once to `NODE/NAME`.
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

// Appends the ranks that the size of a job implies. A rank in `members` is known not to be pruned.
void append_implied_ranks(std::vector<NameRun>& runs, const std::string& prefix, const SelectorScope& scope,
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

// Returns what the component of `path` at `depth` is in the match `name`.
std::string_view get_matched_component(const Path& path, size_t depth, std::string_view name) {
  if (!path.components[depth].is_selector) return path.components[depth].text;
  for (const PathComponent& component : std::span(path.components).first(depth)) {
    if (component.is_selector) name.remove_prefix(name.find('/') + 1);
  }
  return name.substr(0, name.find('/'));
}

// Returns the names that `selector` asks for, or that a job's size implies, in each of `scopes`.
Result<std::vector<NameRun>> list_expected_names(const PathComponent& selector,
                                                 const std::map<std::string, SelectorScope>& scopes,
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

Status MembershipBuilder::add_records(std::string_view state) {
  const size_t previous_size = nodes_.size();
  Status status = for_each_open_span(state, [&](const OpenSpan& span, const OpenRecord& record) {
    add_members(span, record.members, record.stopped_indexes);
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
  append_span_runs(excluded_, excluded_nodes_, span, record.excluded);
  append_span_runs(claimed_ranks_, claiming_nodes_, span, record.claimed_ranks);
  for (uint32_t offset = 0; offset < span.node_count && !record.implied_ranks.empty(); ++offset)
    implied_ranks_[span.first_node + offset].insert(record.implied_ranks.begin(), record.implied_ranks.end());
  for (const QualifiedRank& rank : record.visited_ranks) {
    for (uint32_t offset = 0; offset < span.node_count; ++offset)
      visited_ranks_.emplace(span.first_node + offset, rank);
  }
  for (const Absence& absence : record.undecided)
    add_cause(absence.names.empty() ? node_failures_ : undecided_, span, absence);
  for (const Absence& absence : record.absent_ranks) {
    Causes& causes = absence.cause.code == ENOTUNIQ ? undecided_ : absent_ranks_;
    add_cause(absence.names.empty() ? unidentified_ranks_ : causes, span, absence);
  }
  job_names_.insert(record.job_names.begin(), record.job_names.end());
  if (!record.resolved_job_name.empty()) {
    nodes_by_resolved_job_[record.resolved_job_name].insert_range(
        span.first_node, uint64_t{span.first_node} + span.node_count);
  }
  write_access_ = std::max(write_access_, record.write_access);
  rank_depth_ = std::max(rank_depth_, record.rank_depth);
  is_exclusive_ &= record.is_exclusive;
  if (record.scopes == previous_scopes_) return;
  previous_scopes_ = record.scopes;
  for (const SelectorScope& scope : record.scopes) {
    SelectorScope& merged = scopes_[scope.selector_index][scope.prefix];
    // Without a size, each node knows only its own highest rank. The maximum does not depend on the replies'
    // order.
    merged.job_size = std::max(merged.job_size, scope.job_size);
    merged.is_size_known |= scope.is_size_known;
    merged.pruned_ranks = std::max(merged.pruned_ranks, scope.pruned_ranks);
    merged.job_name = std::max(merged.job_name, scope.job_name);
    if (scope.run_id != 0 && !scope.job_name.empty()) run_ids_by_job_[scope.job_name].insert(scope.run_id);
  }
}

void MembershipBuilder::append_node_failures(std::vector<Failure>& failures) const {
  for (const auto& [cause, affected] : node_failures_)
    add_failure(failures, {.error = cause, .nodes = affected.nodes});
}

Result<Membership> MembershipBuilder::build_membership(const Path& path, const Roster& roster,
                                                       OpenTargets targets) {
  auto membership = build_table(roster);
  if (!membership) return membership;
  JobSurvey survey = build_survey(membership->table);
  if (const Status status = remove_other_jobs(path, *membership); !status) return forward_error(status);
  if (is_exclusive_) remove_ambiguous_ranks(*membership, roster);
  remove_members_of_ambiguous_ranks(path, *membership);
  record_ambiguous_ranks(path, *membership, targets.missing_nodes);
  remove_ranks_claimed_by(targets.missing_nodes, path, *membership);
  remove_ambiguous_implied_ranks(roster, targets.missing_nodes, *membership);
  apply_earlier_job_sizes(!targets.missing_nodes.empty());
  membership->survey = std::move(survey);
  const auto missing = find_missing_members(path, membership->table.names);
  if (!missing) return forward_error(missing);
  explain_missing_members(path, *missing, roster, targets.undecided);
  membership->undecided = std::move(targets.undecided);
  membership->shares = compute_shares(path, *membership, targets.count, roster);
  if (!is_exclusive_) qualify_duplicates(membership->table, roster);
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
Status MembershipBuilder::remove_other_jobs(const Path& path, Membership& membership) {
  std::set<std::string> names;
  for (const auto& [name, nodes] : nodes_by_resolved_job_) names.insert(name);
  const std::optional<JobConflict> conflict = find_job_conflict(path, names);
  if (!conflict) return {};
  if (!conflict->exact_name) return tl::unexpected(conflict->cause);
  const RangeSet& job_nodes = nodes_by_resolved_job_.at(*conflict->exact_name);
  size_t claim_count = 0;
  for (size_t index = 0; index < claimed_ranks_.size(); ++index) {
    if (!job_nodes.contains(claiming_nodes_[index])) continue;
    claiming_nodes_[claim_count] = claiming_nodes_[index];
    claimed_ranks_[claim_count++] = claimed_ranks_[index];
  }
  claimed_ranks_.resize(claim_count);
  const MemberTable& table = membership.table;
  const RangeSet other_nodes = membership.nodes - job_nodes;
  if (other_nodes.empty()) return {};
  RangeSet indexes;
  other_nodes.for_each(
      [&](uint64_t node) { indexes.insert_range(table.offsets[node], table.offsets[node + 1]); });
  absent_ranks_[conflict->cause] = {table.names.select_runs(indexes), other_nodes};
  membership = select_indexes(membership, RangeSet::from_range(0, table.names.size()) - indexes);
  return {};
}

// Invariant: no process stands for a rank that another one claims too, even one that `where` rejected. Two
// jobs can have one name, and a rank can restart on another node between the two nodes' answers.
void MembershipBuilder::remove_ambiguous_ranks(Membership& membership, const Roster& roster) {
  const MemberTable& table = membership.table;
  const RangeSet all = RangeSet::from_range(0, table.names.size());
  NameTable claims = table.names;
  if (!excluded_.empty() || !undecided_.empty()) {
    std::vector<NameRun> runs = table.names.select_runs(all);
    append_runs(runs, excluded_);
    append_runs(runs, list_undecided_names());
    claims = NameTable(std::move(runs));
  }
  const RangeSet duplicates = claims.find_duplicates();
  const RangeSet ambiguous = duplicates & all;
  if (ambiguous.empty()) return;
  AffectedNames affected{table.names.select_runs(ambiguous),
                         find_run_nodes(excluded_, excluded_nodes_, duplicates, table.names.size())};
  ambiguous.for_each([&](uint64_t index) { affected.nodes.insert(table.get_node(index)); });
  const std::string nodes = roster.format_names(affected.nodes);
  const Error cause{ENOTUNIQ,
                    fmt::format("ambiguous: more than one node claims the rank; the candidates' PIDs "
                                "are in nodes/@{}/jobs/JOB/RANK/status",
                                nodes)};
  undecided_[cause] = std::move(affected);
  membership = select_indexes(membership, all - ambiguous);
}

void MembershipBuilder::remove_members_of_ambiguous_ranks(const Path& path, Membership& membership) {
  if (claimed_ranks_.empty() || rank_depth_ >= path.components.size()) return;
  const NameTable claims(claimed_ranks_);
  const RangeSet duplicates = claims.find_duplicates();
  if (duplicates.empty()) return;
  std::set<std::string> ambiguous_claims;
  duplicates.for_each([&](uint64_t index) { ambiguous_claims.insert(claims.get_name(index)); });
  const auto selector_count = std::ranges::count(std::span(path.components).first(rank_depth_ + 1), true,
                                                 &PathComponent::is_selector);
  const NameTable& names = membership.table.names;
  RangeSet ambiguous;
  for (uint32_t index = 0; index < names.size(); ++index) {
    const std::string name = '/' + names.get_name(index) + '/';
    size_t end = 0;
    for (auto count = selector_count; count > 0; --count) end = name.find('/', end + 1);
    if (ambiguous_claims.contains(name.substr(0, end + 1))) ambiguous.insert(index);
  }
  if (ambiguous.empty()) return;
  undecided_[{ENOTUNIQ, "ambiguous: more than one process claims the rank"}] = {
      names.select_runs(ambiguous), find_run_nodes(claimed_ranks_, claiming_nodes_, duplicates, 0)};
  membership = select_indexes(membership, RangeSet::from_range(0, names.size()) - ambiguous);
}

std::optional<std::pair<std::string, uint32_t>> MembershipBuilder::identify_rank(
    const Path& path, std::string_view name) const {
  if (rank_depth_ == 0 || rank_depth_ >= path.components.size()) return std::nullopt;
  const auto rank = parse_unsigned<uint32_t>(get_matched_component(path, rank_depth_, name));
  if (!rank) return std::nullopt;
  if (nodes_by_resolved_job_.size() == 1) return std::pair(nodes_by_resolved_job_.begin()->first, *rank);
  return std::pair(std::string(get_matched_component(path, rank_depth_ - 1, name)), *rank);
}

void MembershipBuilder::record_ambiguous_ranks(const Path& path, const Membership& membership,
                                               const RangeSet& missing_nodes) {
  // Every claimant of a selected rank matches a path that ends with the rank or with one of its files.
  // With `where`, a rank whose claimants are all rejected is not reported as ambiguous.
  const bool has_all_claims = path.options.where.empty() && !membership.nodes.empty() &&
                              nodes_by_resolved_job_.size() == 1 && rank_depth_ < path.components.size() &&
                              rank_depth_ + 2 >= path.components.size() &&
                              has_literal_component(path, 0, kJobsDirectory);
  JobObservations* job = has_all_claims ? history_.find_job(nodes_by_resolved_job_.begin()->first) : nullptr;
  if (job != nullptr && (job->claiming_nodes & missing_nodes).empty()) {
    const PathComponent& component = path.components[rank_depth_];
    std::exchange(job->ambiguous_ranks, {}).for_each([&](uint64_t rank) {
      if (!component.matches_name(std::to_string(rank))) job->ambiguous_ranks.insert(rank);
    });
  }
  for (const auto& [cause, affected] : undecided_) {
    if (cause.code != ENOTUNIQ) continue;
    for (const NameRun& run : affected.names) {
      for (uint32_t index = 0; index < run.count; ++index) {
        if (const auto rank = identify_rank(path, get_name(run, index)))
          history_.add_ambiguous_rank(rank->first, rank->second, affected.nodes);
      }
    }
  }
}

void MembershipBuilder::remove_ranks_claimed_by(const RangeSet& missing_nodes, const Path& path,
                                                Membership& membership) {
  if (rank_depth_ == 0 || !history_.has_claiming_node(missing_nodes)) return;
  const NameTable& names = membership.table.names;
  RangeSet ambiguous;
  RangeSet nodes;
  for (uint32_t index = 0; index < names.size(); ++index) {
    const auto rank = identify_rank(path, names.get_name(index));
    if (!rank) continue;
    const JobObservations* job = history_.find_job(rank->first);
    if (job == nullptr || !job->ambiguous_ranks.contains(rank->second)) continue;
    const RangeSet claiming_nodes = job->claiming_nodes & missing_nodes;
    if (!claiming_nodes.empty()) ambiguous.insert(index);
    nodes |= claiming_nodes;
  }
  if (ambiguous.empty()) return;
  const Error cause{ENOTUNIQ, "ambiguous: a missing node also claimed the rank in its last answer"};
  undecided_[cause] = {names.select_runs(ambiguous), nodes};
  membership = select_indexes(membership, RangeSet::from_range(0, names.size()) - ambiguous);
}

void MembershipBuilder::remove_ambiguous_implied_ranks(const Roster& roster, const RangeSet& missing_nodes,
                                                       Membership& membership) {
  if (implied_ranks_.empty() && visited_ranks_.empty()) return;
  const MemberTable& table = membership.table;
  RankClaims claims;
  for (const auto& [node, rank] : visited_ranks_) claims.add_claim(rank, node, {});
  for (const auto& [node, ranks] : implied_ranks_) {
    for (const auto& [name, rank] : ranks) claims.add_claim(rank, node, {});
    if (!membership.nodes.contains(node)) continue;
    for (uint32_t index = table.offsets[node]; index < table.offsets[node + 1]; ++index) {
      if (const auto rank = ranks.find(table.names.get_name(index)); rank != ranks.end())
        claims.add_claim(rank->second, node, RangeSet::from_range(index, index + 1));
    }
  }
  const RankConflict conflict =
      claims.find_conflict(history_, roster.get_nodes() - missing_nodes, missing_nodes);
  // The open of a named group's file asks only the members for their claims.
  if (!excluded_.empty() || !undecided_.empty() || !missing_nodes.empty())
    membership.ambiguous_ranks = conflict.nodes_by_rank;
  if (conflict.indexes.empty()) return;
  undecided_[conflict.cause] = {table.names.select_runs(conflict.indexes), conflict.nodes};
  membership = select_indexes(membership, RangeSet::from_range(0, table.names.size()) - conflict.indexes);
}

// A node on which all ranks have exited no longer has the job.
void MembershipBuilder::apply_earlier_job_sizes(bool has_missing_nodes) {
  if (run_ids_by_job_.empty()) return;
  for (auto& [selector_index, scopes] : scopes_) {
    for (auto& [prefix, scope] : scopes) {
      const auto run_ids = run_ids_by_job_.find(scope.job_name);
      if (is_job_without_size(scope) && run_ids != run_ids_by_job_.end())
        scope.job_size =
            history_.update_size(scope.job_name, scope.job_size, run_ids->second, has_missing_nodes);
    }
  }
}

Result<std::vector<NameRun>> MembershipBuilder::find_missing_members(const Path& path,
                                                                     const NameTable& members) const {
  std::vector<NameRun> missing = list_undecided_names();
  uint32_t selector_index = 0;
  for (const PathComponent& component : path.components) {
    if (!component.is_selector) continue;
    const auto scopes = scopes_.find(selector_index++);
    if (scopes == scopes_.end()) break;
    auto expected = list_expected_names(component, scopes->second, members);
    if (!expected) return expected;
    // A selector before the last matched the prefixes of the next selector's scopes.
    std::vector<NameRun> matched = excluded_;
    if (const auto next = scopes_.find(selector_index); next != scopes_.end()) {
      for (const auto& [prefix, scope] : next->second)
        append_name(matched, prefix.substr(0, prefix.size() - 1));
    }
    // Each step replaces its input, because a long selector makes these large.
    *expected = members.find_missing(*expected);
    if (!matched.empty()) *expected = NameTable(std::move(matched)).find_missing(*expected);
    append_runs(missing, *expected);
  }
  // No selector implies a rank that the path names literally.
  if (absent_ranks_.empty() || has_scope(is_job)) return missing;
  std::vector<NameRun> present_runs = excluded_;
  for (const NameRun& run : claimed_ranks_) {
    for (uint32_t index = 0; index < run.count; ++index) {
      if (const std::string claim = get_name(run, index); claim.size() > 2)
        append_name(present_runs, claim.substr(1, claim.size() - 2));
    }
  }
  const NameTable present_names(std::move(present_runs));
  for (const auto& [cause, affected] : absent_ranks_)
    append_runs(missing, present_names.find_missing(members.find_missing(affected.names)));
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
  const uint64_t decided_count = membership.table.names.size() + count_names(excluded_);
  const bool has_job = has_scope(is_job);
  std::vector<Share> shares{{decided_count, undecided.missing_members.count, has_job ? "ranks" : "members"}};
  // The size of a single job shows what the missing nodes have of it.
  if (has_job && !has_scope(is_job_without_size) && path.get_selector_count() == 1) return shares;
  // A node that the selector names counts even if the roster lacks it.
  const bool has_named_nodes =
      !is_merged_path(path) && path.components.size() > 1 && path.components[1].names;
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

bool MembershipBuilder::has_scope(bool (*predicate)(const SelectorScope&)) const {
  return std::ranges::any_of(scopes_, [predicate](const auto& selector) {
    return std::ranges::any_of(selector.second,
                               [predicate](const auto& entry) { return predicate(entry.second); });
  });
}

}  // namespace tgfs
