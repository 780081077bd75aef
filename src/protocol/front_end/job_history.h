// What earlier opens have shown about each job, and a later open may not learn from the nodes.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/sets/range_set.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

struct JobRun {
  uint32_t estimated_size = 0;  // One more than the highest rank.
  std::set<uint64_t> run_ids;
};

struct AmbiguousRanks {
  RangeSet ranks;
  RangeSet nodes;  // Each has claimed one of `ranks`.
};

class JobHistory {
 public:
  // Restores what `roster` has saved.
  explicit JobHistory(const Roster& roster);

  // Returns the saved form of the latest jobs' observations, which is empty if there are none.
  std::string encode_jobs(const Roster& roster) const;
  // Returns the largest `size` of the job's run. The run is new if no node has kept its element of `run_ids`.
  uint32_t update_size(const std::string& job_name, uint32_t size, const std::set<uint64_t>& run_ids,
                       bool has_missing_nodes);
  AmbiguousRanks get_ambiguous_ranks(const std::string& job_name) const;
  void set_ambiguous_ranks(const std::string& job_name, AmbiguousRanks ranks) {
    update_job(job_name).ambiguous = std::move(ranks);
  }

 private:
  struct JobObservations {
    std::vector<JobRun> runs;  // Of a job without a stated size, oldest first. They may turn out to be one.
    AmbiguousRanks ambiguous;
    uint64_t update_number = 0;
  };

  // May evict the job that was updated least recently.
  JobObservations& update_job(const std::string& job_name);

  std::map<std::string, JobObservations> jobs_;
  uint64_t update_count_ = 0;
};

}  // namespace tgfs
