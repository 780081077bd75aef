#include "tgfs/stacks/watch_outcome.h"

#include "tgfs/stacks/failure_tracker.h"

namespace tgfs::stacks {

void WatchOutcome::add_run(const std::string& job, const RunResult& run) {
  // Only torchrun restarts ranks within one job. Other ranks of a job that has failed are its remainder.
  const bool is_new_attempt = job != failed_job_ || job.starts_with("torch-");
  if (run.has_succeeded && is_new_attempt) failed_job_.reset();
  if (run.has_failed) failed_job_ = job;
  if (run.has_opened_events) {
    opened_jobs_.insert(job);
    unopened_jobs_.erase(job);
  } else if (run.was_unreachable && !opened_jobs_.contains(job)) {
    unopened_jobs_.insert(job);
  }
  has_lost_rank_ |= !run.lost_ranks.empty();
  if (!run.lost_ranks.empty())
    gaps_.push_back(
        fmt::format("{} of {} exited while no node server was watching", format_ranks(run.lost_ranks), job));
  if (!run.unreachable_ranks.empty())
    gaps_.push_back(fmt::format("{} of {} became unreachable", format_ranks(run.unreachable_ranks), job));
}

Result<bool> WatchOutcome::has_failed(bool has_scheduler_ended_nodes) const {
  const std::string gaps = describe_gaps();
  if (failed_job_ || gaps.empty() || (has_scheduler_ended_nodes && !has_lost_rank_))
    return failed_job_.has_value();
  return make_error(EIO, "the job has ended, and may have failed: {}", gaps);
}

std::string WatchOutcome::describe_gaps() const {
  std::vector<std::string> gaps = gaps_;
  for (const std::string& job : unopened_jobs_)
    gaps.push_back(fmt::format("the ranks of {} were unreachable", job));
  return fmt::to_string(fmt::join(gaps, "; "));
}

}  // namespace tgfs::stacks
