// Finds the members whose rank several nodes claim. Every open, listing and pin of a merged path uses it.
#pragma once

#include "protocol/front_end/job_history.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/open_state.h"

namespace tgfs {

struct RankConflict {
  RangeSet indexes;  // Of the members.
  RangeSet nodes;
  Error cause;
};

class RankClaims {
 public:
  // `base` is that of the first node of `span`; see ClaimRun.
  void add_claims(const OpenSpan& span, uint64_t base, std::span<const JobClaims> claims);
  bool has_claim(const QualifiedRank& rank) const;
  // Returns the ranks of `job_name` that exactly one node claims.
  RangeSet find_sole_ranks(const std::string& job_name) const;
  uint64_t count_storage_bytes() const { return run_count_ * sizeof(SpanRun); }

  // A rank is ambiguous from the time that two nodes claim it until each of them has answered without the
  // other. Updates `history`, and returns one element for each cause that affects a member.
  std::vector<RankConflict> find_conflicts(const Membership& membership, const Roster& roster,
                                           const RangeSet& answering_nodes, JobHistory& history) const;

 private:
  struct SpanRun {
    OpenSpan span;
    uint64_t base = 0;
    ClaimRun run;
  };
  using Runs = std::vector<SpanRun>;

  struct RankSets {
    RangeSet claimed;
    RangeSet duplicates;
  };

  struct JobRuns {
    const RankSets& get_rank_sets() const;

    Runs runs;
    mutable std::optional<RankSets> rank_sets;  // Computed from `runs` at the first use.
  };

  // Calls `visit` with the rank, the node and the indexes among the node's members of each claim.
  template <typename Visitor>
  static void for_each_claim(const Runs& runs, const Visitor& visit);
  // Returns the claimed ranks as ranges that can overlap, sorted by their start.
  static std::vector<Range> list_rank_ranges(const Runs& runs);

  std::map<std::string, JobRuns> runs_by_job_;
  uint64_t run_count_ = 0;
};

}  // namespace tgfs
