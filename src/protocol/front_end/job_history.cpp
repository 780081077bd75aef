#include "protocol/front_end/job_history.h"

#include <algorithm>
#include <span>

namespace tgfs {
namespace {

constexpr size_t kMaxSavedJobCount = 16;
// One ID that a node has kept identifies a run.
constexpr size_t kMaxSavedRunIdCount = 64;

struct SavedJob {
  std::string name;
  std::vector<std::pair<uint32_t, std::vector<uint64_t>>> runs;
  RangeSet ambiguous_ranks;
  std::string claiming_nodes;  // Folded names, because a restored roster can have other IDs.

  TGFS_FIELDS(name, runs, ambiguous_ranks, claiming_nodes)
};

}  // namespace

JobHistory::JobHistory(const Roster& roster) {
  using SavedJobs = std::vector<SavedJob>;
  for (const SavedJob& saved : decode_value<SavedJobs>(roster.get_job_history()).value_or(SavedJobs())) {
    JobObservations& job = update_job(saved.name);
    for (const auto& [size, ids] : saved.runs) job.runs.push_back({size, {ids.begin(), ids.end()}});
    job.ambiguous.ranks = saved.ambiguous_ranks;
    for (const std::string& name :
         expand_node_names(saved.claiming_nodes).value_or(std::vector<std::string>())) {
      if (const NodeId node = roster.find_daemon(name); node != kNoNode) job.ambiguous.nodes.insert(node);
    }
  }
}

std::string JobHistory::encode_jobs(const Roster& roster) const {
  std::vector<uint64_t> update_numbers;
  for (const auto& [name, job] : jobs_) update_numbers.push_back(job.update_number);
  std::ranges::sort(update_numbers, std::greater());
  const uint64_t min_update_number =
      jobs_.size() > kMaxSavedJobCount ? update_numbers[kMaxSavedJobCount - 1] : 0;
  std::vector<SavedJob> saved_jobs;
  for (const auto& [name, job] : jobs_) {
    if (job.update_number < min_update_number) continue;
    SavedJob& saved = saved_jobs.emplace_back(
        SavedJob{name, {}, job.ambiguous.ranks, roster.format_names(job.ambiguous.nodes)});
    for (const JobRun& run : job.runs) {
      const auto count = static_cast<ptrdiff_t>(std::min(run.run_ids.size(), kMaxSavedRunIdCount));
      saved.runs.emplace_back(run.estimated_size,
                              std::vector(run.run_ids.begin(), std::next(run.run_ids.begin(), count)));
    }
  }
  return saved_jobs.empty() ? "" : encode_value(saved_jobs);
}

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

AmbiguousRanks JobHistory::get_ambiguous_ranks(const std::string& job_name) const {
  const auto position = jobs_.find(job_name);
  return position == jobs_.end() ? AmbiguousRanks{} : position->second.ambiguous;
}

JobHistory::JobObservations& JobHistory::update_job(const std::string& job_name) {
  constexpr size_t kMaxJobCount = 1024;
  if (jobs_.size() == kMaxJobCount && !jobs_.contains(job_name))
    jobs_.erase(
        std::ranges::min_element(jobs_, {}, [](const auto& entry) { return entry.second.update_number; }));
  JobObservations& job = jobs_[job_name];
  job.update_number = ++update_count_;
  return job;
}

}  // namespace tgfs
