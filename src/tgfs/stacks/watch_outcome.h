// The exit status of `tgfs watch` for jobs that have ended. It does no I/O and reads no clock.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs::stacks {

// What was seen of one run of one job. A run that was terminated has neither failed nor succeeded.
struct RunResult {
  bool has_failed = false;
  bool has_succeeded = false;  // Each exit that was seen had the status 0.
  bool has_opened_events = false;
  bool was_unreachable = false;   // That has prevented the open.
  std::string lost_ranks;         // Have exited while no node server observed them.
  std::string unreachable_ranks;  // Their nodes do not answer.
};

// Invariant: the result is false only if the exit of each rank that was watched has been seen.
class WatchOutcome {
 public:
  // In the order of their ends.
  void add_run(const std::string& job, const RunResult& run);
  // Returns whether the job that ended last has failed, or else an error that names the gaps. With
  // `has_scheduler_ended_nodes`, a scheduler states that the job has ended without a failure, which may have
  // ended its node servers before its ranks.
  Result<bool> has_failed(bool has_scheduler_ended_nodes) const;

  // Names the ranks whose exits were not seen, or is empty.
  std::string describe_gaps() const;

 private:
  std::optional<std::string> failed_job_;
  std::set<std::string> opened_jobs_;
  std::set<std::string> unopened_jobs_;
  std::vector<std::string> gaps_;
  bool has_lost_rank_ = false;
};

}  // namespace tgfs::stacks
