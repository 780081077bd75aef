#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

void FilterJobs::submit_job(const std::string& filter_name, Job job) {
  const auto position = queues_.find(filter_name);
  if (position != queues_.end() && position->second.running_count == kMaxRunningJobsPerFilter) {
    return position->second.waiting.push_back(std::move(job));
  }
  if (const Status status = environment_.reserve_thread(); !status) return job.on_done(status);
  ++queues_[filter_name].running_count;
  start_job(filter_name, std::move(job));
}

void FilterJobs::start_job(const std::string& filter_name, Job job) {
  environment_.run_blocking(std::move(job.work), [this, filter_name, on_done = std::move(job.on_done)] {
    start_next_job(filter_name);
    on_done({});
    on_job_done_();
  });
}

// The finished job counts as running until the end of this call, so a callback cannot erase the queue.
void FilterJobs::start_next_job(const std::string& filter_name) {
  Queue& queue = queues_.at(filter_name);
  while (!queue.waiting.empty()) {
    Job job = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    if (environment_.get_time() < job.deadline) return start_job(filter_name, std::move(job));
    job.on_done(make_error(ETIMEDOUT, "filter={} was busy with other reads until the deadline", filter_name));
  }
  if (--queue.running_count == 0) queues_.erase(filter_name);
}

}  // namespace tgfs
