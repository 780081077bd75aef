#include "protocol/front_end/job_history.h"

#include <algorithm>
#include <span>

namespace tgfs {

uint32_t JobHistory::update_size(const std::string& job_name, uint32_t size,
                                 const std::set<uint64_t>& run_ids, bool has_missing_nodes) {
  constexpr size_t kMaxRunCount = 16;
  std::vector<JobRun>& runs = update_job(job_name).runs;
  const auto same_run = std::ranges::find_if(runs, [&](const JobRun& run) {
    return std::ranges::any_of(run_ids, [&](uint64_t id) { return run.run_ids.contains(id); });
  });
  // All that was seen since this run began belongs to it.
  JobRun current{size, run_ids};
  for (JobRun& run : std::span(same_run, runs.end())) {
    current.estimated_size = std::max(current.estimated_size, run.estimated_size);
    current.run_ids.merge(run.run_ids);
  }
  // A missing node may show later that an earlier run is this one.
  runs.erase(has_missing_nodes ? same_run : runs.begin(), runs.end());
  if (runs.size() == kMaxRunCount) runs.erase(runs.begin());
  return runs.emplace_back(std::move(current)).estimated_size;
}

void JobHistory::add_ambiguous_rank(const std::string& job_name, uint32_t rank, const RangeSet& nodes) {
  JobObservations& job = update_job(job_name);
  if (job.ambiguous_ranks.empty()) job.claiming_nodes = {};
  job.ambiguous_ranks.insert(rank);
  if (!job.claiming_nodes.includes(nodes)) job.claiming_nodes |= nodes;
}

JobObservations* JobHistory::find_job(const std::string& job_name) {
  const auto position = jobs_.find(job_name);
  return position == jobs_.end() ? nullptr : &position->second;
}

bool JobHistory::has_claiming_node(const RangeSet& nodes) const {
  return !nodes.empty() && std::ranges::any_of(jobs_, [&](const auto& entry) {
    return !entry.second.ambiguous_ranks.empty() && !(entry.second.claiming_nodes & nodes).empty();
  });
}

JobObservations& JobHistory::update_job(const std::string& job_name) {
  constexpr size_t kMaxJobCount = 1024;
  if (jobs_.size() == kMaxJobCount && !jobs_.contains(job_name))
    jobs_.erase(
        std::ranges::min_element(jobs_, {}, [](const auto& entry) { return entry.second.update_number; }));
  JobObservations& job = jobs_[job_name];
  job.update_number = ++update_count_;
  return job;
}

}  // namespace tgfs
