#include "protocol/front_end/rank_claims.h"

#include <algorithm>

namespace tgfs {

void RankClaims::add_claims(const OpenSpan& span, uint64_t base, std::span<const JobClaims> claims) {
  for (const JobClaims& job : claims) {
    auto& [runs, rank_sets] = runs_by_job_[job.job_name];
    rank_sets.reset();
    for (const ClaimRun& run : job.runs) runs.push_back({span, base, run});
    run_count_ += job.runs.size();
  }
}

template <typename Visitor>
void RankClaims::for_each_claim(const Runs& runs, const Visitor& visit) {
  for (const auto& [span, base, run] : runs) {
    for (uint32_t offset = 0; offset < span.node_count; ++offset) {
      for (uint32_t index = 0; index < run.rank_count; ++index) {
        visit(run.get_rank(base + offset * span.number_step, index), span.first_node + offset,
              run.get_member_indexes(index));
      }
    }
  }
}

bool RankClaims::has_claim(const QualifiedRank& rank) const {
  bool is_claimed = false;
  if (const auto job = runs_by_job_.find(rank.job_name); job != runs_by_job_.end())
    for_each_claim(job->second.runs,
                   [&](uint32_t other, NodeId, Range) { is_claimed |= other == rank.rank; });
  return is_claimed;
}

// The ranks of a span are a grid of nodes and positions. In a block or cyclic placement, it has few ranges.
std::vector<Range> RankClaims::list_rank_ranges(const Runs& runs) {
  std::vector<Range> ranges;
  for (const auto& [span, base, run] : runs) {
    if (run.is_repeated) continue;
    uint64_t length = 1;
    uint32_t rank_count = run.rank_count;
    uint32_t node_count = span.node_count;
    if (run.stride == 1) length = std::exchange(rank_count, 1);
    if (span.number_step == length) length *= std::exchange(node_count, 1);
    for (uint32_t offset = 0; offset < node_count; ++offset) {
      for (uint32_t index = 0; index < rank_count; ++index) {
        const uint64_t first_rank = run.get_rank(base + offset * span.number_step, index);
        ranges.push_back({first_rank, first_rank + length});
      }
    }
  }
  std::ranges::sort(ranges, {}, &Range::begin);
  return ranges;
}

const RankClaims::RankSets& RankClaims::JobRuns::get_rank_sets() const {
  if (rank_sets) return *rank_sets;
  RankSets& sets = rank_sets.emplace();
  uint64_t end = 0;
  for (const Range& range : list_rank_ranges(runs)) {
    if (range.begin < end) sets.duplicates.insert_range(range.begin, std::min(end, range.end));
    sets.claimed.insert_range(range.begin, range.end);
    end = std::max(end, range.end);
  }
  return sets;
}

RangeSet RankClaims::find_sole_ranks(const std::string& job_name) const {
  const auto job = runs_by_job_.find(job_name);
  if (job == runs_by_job_.end()) return {};
  const RankSets& sets = job->second.get_rank_sets();
  return sets.claimed - sets.duplicates;
}

// Invariant: no process stands for a rank that another one claims too, even one that `where` rejected. Two
// jobs can have one name, and a rank can restart on another node between the two nodes' answers.
std::vector<RankConflict> RankClaims::find_conflicts(const Membership& membership, const Roster& roster,
                                                     const RangeSet& answering_nodes,
                                                     JobHistory& history) const {
  RankConflict current;
  RankConflict earlier{
      .cause = {ENOTUNIQ, "ambiguous: a missing node also claimed the rank in its last answer"}};
  for (const auto& [job_name, job] : runs_by_job_) {
    const RangeSet& duplicates = job.get_rank_sets().duplicates;
    const AmbiguousRanks known = history.get_ambiguous_ranks(job_name);
    if (duplicates.empty() && known.ranks.empty()) continue;
    const RangeSet silent_nodes = (known.nodes & roster.get_nodes()) - answering_nodes;
    RangeSet claiming_nodes;
    RangeSet resolved_ranks;
    for_each_claim(job.runs, [&](uint32_t rank, NodeId node, Range positions) {
      const bool is_duplicate = duplicates.contains(rank);
      if (!is_duplicate && !known.ranks.contains(rank)) return;
      if (!is_duplicate && silent_nodes.empty()) return resolved_ranks.insert(rank);
      if (is_duplicate) claiming_nodes.insert(node);
      if (positions.begin == positions.end || !membership.nodes.contains(node)) return;
      const Range all = membership.table.get_indexes({node, node + 1});
      if (all.begin + positions.end > all.end) return;
      (is_duplicate ? current : earlier)
          .indexes.insert_range(all.begin + positions.begin, all.begin + positions.end);
    });
    current.nodes |= claiming_nodes;
    earlier.nodes |= silent_nodes;
    AmbiguousRanks next{known.ranks - resolved_ranks, claiming_nodes};
    if (!next.ranks.empty()) next.nodes |= known.nodes;
    next.ranks |= duplicates;
    history.set_ambiguous_ranks(job_name, std::move(next));
  }
  std::vector<RankConflict> conflicts;
  if (!current.indexes.empty()) {
    current.cause = {ENOTUNIQ,
                     fmt::format("ambiguous: more than one node claims the rank; the candidates' PIDs "
                                 "are in nodes/@{}/jobs/JOB/RANK/status",
                                 roster.format_names(current.nodes))};
    conflicts.push_back(std::move(current));
  }
  if (!earlier.indexes.empty()) conflicts.push_back(std::move(earlier));
  return conflicts;
}

}  // namespace tgfs
