// Knows which nodes have each job and rank, so that an open for reading can ask only those. The open accepts
// that only as a proof: it must find every rank that it selects, from a launcher that starts each rank once.
// Otherwise it also asks the other nodes. See journal/pruning.md.
#pragma once

#include <map>

#include "protocol/front_end/group_service.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/front_end/rank_claims.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

// A launcher can break its promise, as Slurm does when it requeues a job whose ranks cannot be killed. So a
// node is left out only for this long after it was asked.
inline constexpr Duration kLocationLease = std::chrono::seconds(10);

class JobLocator {
 public:
  // Opens `jobs/JOB/@all`, which reports to `record_claims`, and closes it.
  using JobOpener = std::function<void(const Path& path)>;

  JobLocator(Coordinator& coordinator, const LoadLimits& limits, JobOpener open_job)
      : coordinator_(coordinator), limits_(limits), open_job_(std::move(open_job)) {}

  // Returns the nodes that an open of `path` for reading asks first, if those are at most half of all. They
  // include every node that has failed, or that the last survey lacks.
  std::optional<RangeSet> find_nodes(const Path& path) const;
  // Whether a recent open has shown that no other node claims the ranks of `path`.
  bool has_unique_ranks(const Path& path) const;
  // Whether an open whose ranks are on `node_count` nodes would gain from `find_nodes`.
  bool is_worth_pruning(uint64_t node_count) const;

  // An open of `path` has not proven `unproven_ranks`, so that the next opens of these ask all nodes at once.
  void record_proof(const Path& path, const RangeSet& unproven_ranks);
  // An open of all ranks of a job, which began at `start_time`, has got `claims` from `answering_nodes`.
  void record_claims(const Path& path, TimePoint start_time, RangeSet answering_nodes, RankClaims claims,
                     bool has_unique_ranks);
  // A call has found the ranks of `path` on `node_count` nodes. Renews the leases that an equal call needs,
  // in the background.
  void renew_leases(const Path& path, uint64_t node_count);

  void count_pruned_open() { ++pruned_open_count_; }
  uint64_t get_pruned_open_count() const { return pruned_open_count_; }

 private:
  struct RankLocations {
    TimePoint start_time;
    RangeSet answering_nodes;
    RankClaims claims;
    bool are_unique = false;
  };

  struct Job {
    RangeSet nodes;
    RangeSet unproven_ranks;
    std::optional<RankLocations> ranks;
    TimePoint next_open_time;  // Of `open_job_`.
  };
  using Jobs = std::map<std::string, Job, std::less<>>;

  bool is_valid(TimePoint start_time) const { return coordinator_.get_time() < start_time + kLocationLease; }
  const Job* find_job(const Path& path) const;
  void start_survey();
  void finish_survey(TimePoint start_time, Jobs jobs, RangeSet answering_nodes);

  Coordinator& coordinator_;
  LoadLimits limits_;
  JobOpener open_job_;
  Jobs jobs_;  // Those of the last survey.
  RangeSet surveyed_nodes_;
  std::optional<TimePoint> survey_time_;
  bool is_survey_pending_ = false;
  uint64_t claim_bytes_ = 0;
  uint64_t pruned_open_count_ = 0;
};

}  // namespace tgfs
