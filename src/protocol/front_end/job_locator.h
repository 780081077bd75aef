// Remembers which nodes have claimed each rank, so that an open for reading can ask those first. The table
// can be stale: no result relies on it. See journal/pruning.md.
#pragma once

#include <map>

#include "base/selectors/path.h"
#include "protocol/front_end/claim_checker.h"
#include "protocol/front_end/load_limits.h"

namespace tgfs {

struct JobLocation {
  RangeSet nodes;  // Not empty. They include every node that has failed, or whose claims are not known.
  // Any other node may claim the ranks too, until this query has cleared it. Empty if the job's launcher
  // rules that out (JobRanks::has_unique_name).
  std::optional<ClaimQuery> check;
};

class JobLocator {
 public:
  JobLocator(Coordinator& coordinator, const LoadLimits& limits)
      : coordinator_(coordinator), limits_(limits), checker_(coordinator) {}

  // Returns the nodes that an open of `path` for reading asks first, if those are at most half of all.
  std::optional<JobLocation> locate_ranks(const Path& path) const;
  // Whether an open whose ranks are on `node_count` nodes would gain from `locate_ranks`.
  bool is_worth_pruning(uint64_t node_count) const;

  // An open of `path` has not found `absent_ranks`, so that the next opens of these ask all nodes at once.
  void record_absent_ranks(const Path& path, const RangeSet& absent_ranks);
  // A call has found all ranks of `path` on `nodes`. Corrects the table in the background.
  void record_nodes(const Path& path, const RangeSet& nodes);

  ClaimChecker& get_checker() { return checker_; }
  void count_pruned_open() { ++pruned_open_count_; }
  Counters get_counters() const;

 private:
  struct NodeRanks {
    NodeId node = kNoNode;
    uint32_t first = 0;
    uint32_t last = 0;
    uint32_t stride = 1;

    bool intersects(const Range& ranks) const;
  };

  struct Job {
    std::vector<NodeRanks> claims;
    RangeSet nodes;
    RangeSet absent_ranks;
    bool has_unique_name = true;  // On each of its nodes.
  };

  RangeSet find_claimants(const Path& path, const RangeSet& ranks) const;
  void start_survey(const RangeSet& targets);
  Status add_claims(const RangeSet& nodes, std::string_view state);
  void erase_claims(const RangeSet& nodes);

  Coordinator& coordinator_;
  LoadLimits limits_;
  ClaimChecker checker_;
  std::map<std::string, Job, std::less<>> jobs_;
  uint64_t claim_bytes_ = 0;
  RangeSet surveyed_nodes_;                        // `jobs_` has their claims.
  RangeSet stale_nodes_;                           // The next survey asks them.
  TimePoint next_survey_time_ = TimePoint::min();  // kNever while one is pending.
  TimePoint next_full_survey_time_ = TimePoint::min();
  uint64_t pruned_open_count_ = 0;
};

}  // namespace tgfs
