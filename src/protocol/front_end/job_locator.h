// Knows which nodes claim each rank, so that an open for reading can ask only those. Every other node has
// promised to report a change of its claims (job_watch.h). See journal/pruning.md.
#pragma once

#include <map>

#include "base/selectors/path.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class JobLocator {
 public:
  JobLocator(Coordinator& coordinator, const LoadLimits& limits)
      : coordinator_(coordinator), limits_(limits) {}

  // Returns the nodes that an open of `path` for reading asks first, if those are at most half of all. They
  // include every node that has failed, or whose claims are not known.
  std::optional<RangeSet> find_nodes(const Path& path);
  // Whether an open whose ranks are on `node_count` nodes would gain from `find_nodes`.
  bool is_worth_pruning(uint64_t node_count) const;

  // An open of `path` has not found `absent_ranks`, so that the next opens of these ask all nodes at once.
  void record_absent_ranks(const Path& path, const RangeSet& absent_ranks);
  // A call has found its ranks on `node_count` nodes. Renews the promises that such calls need, in the
  // background.
  void renew_watches(uint64_t node_count);
  void handle_notice(const EventNotice& notice);

  void count_pruned_open() { ++pruned_open_count_; }
  uint64_t get_pruned_open_count() const { return pruned_open_count_; }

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
  };

  // Forgets the nodes whose promise has expired, or was that of another incarnation.
  void check_watches();
  void start_survey(const RangeSet& targets);
  Status add_claims(const RangeSet& nodes, std::string_view state);
  void erase_claims(const RangeSet& nodes);

  Coordinator& coordinator_;
  LoadLimits limits_;
  std::map<std::string, Job, std::less<>> jobs_;
  uint64_t claim_bytes_ = 0;
  RangeSet watched_nodes_;              // `jobs_` has their claims.
  std::vector<uint64_t> incarnations_;  // By node, at the start of its last survey.
  uint32_t plan_number_ = 0;            // Of the last comparison with the roster.
  // No watch of `watched_nodes_` began before this. Empty if there is none.
  std::optional<TimePoint> watch_time_;
  TimePoint next_survey_time_;  // kNever while one is pending.
  RangeSet changed_nodes_;      // Since the start of the last survey.
  uint64_t pruned_open_count_ = 0;
};

}  // namespace tgfs
