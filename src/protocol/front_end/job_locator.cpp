#include "protocol/front_end/job_locator.h"

#include "protocol/front_end/missing_nodes.h"
#include "protocol/front_end/rank_selection.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr Duration kRenewalAge = kLocationLease / 2;
// For a job that the last survey lacks.
constexpr Duration kMinSurveyInterval = std::chrono::seconds(1);
constexpr Duration kRenewalTimeout = std::chrono::seconds(2);
// Beyond these limits, opens ask more nodes.
constexpr uint64_t kMaxSurveyBytes = 4 << 20;
constexpr uint64_t kMaxClaimBytes = 16 << 20;
constexpr size_t kMaxUnprovenRangeCount = 16;

bool selects_all_ranks(const Path& path) {
  return path.components[kRankDepth].is_selector && !path.components[kRankDepth].names;
}

}  // namespace

const JobLocator::Job* JobLocator::find_job(const Path& path) const {
  const auto position = jobs_.find(find_job_name(path));
  return position != jobs_.end() && survey_time_ && is_valid(*survey_time_) ? &position->second : nullptr;
}

bool JobLocator::is_worth_pruning(uint64_t node_count) const {
  const uint64_t total_count = coordinator_.get_roster().get_nodes().size();
  return total_count > limits_.max_unpruned_node_count && 2 * node_count <= total_count;
}

std::optional<RangeSet> JobLocator::find_nodes(const Path& path) const {
  const Job* job = find_job(path);
  const auto ranks = job != nullptr ? find_selected_ranks(path) : std::nullopt;
  if (!ranks || !(*ranks & job->unproven_ranks).empty()) return std::nullopt;
  RangeSet nodes = job->nodes;
  // An open of all ranks renews `job->ranks`, so it does not rely on them.
  if (job->ranks && is_valid(job->ranks->start_time) && !selects_all_ranks(path))
    nodes = (nodes - job->ranks->answering_nodes) | job->ranks->claims.find_nodes(*ranks);
  const Roster& roster = coordinator_.get_roster();
  nodes = (nodes | (roster.get_nodes() - surveyed_nodes_) | roster.get_failed_daemons()) & roster.get_nodes();
  return is_worth_pruning(nodes.size()) ? std::optional(std::move(nodes)) : std::nullopt;
}

bool JobLocator::has_unique_ranks(const Path& path) const {
  const Job* job = find_job(path);
  return job != nullptr && job->ranks && job->ranks->are_unique && is_valid(job->ranks->start_time);
}

void JobLocator::record_proof(const Path& path, const RangeSet& unproven_ranks) {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return;
  RangeSet& ranks = position->second.unproven_ranks;
  ranks = (ranks - find_selected_ranks(path).value()) | unproven_ranks;
  if (ranks.get_ranges().size() > kMaxUnprovenRangeCount)
    ranks = RangeSet::from_range(ranks.front(), ranks.get_ranges().back().end);
}

void JobLocator::record_claims(const Path& path, TimePoint start_time, RangeSet answering_nodes,
                               RankClaims claims, bool has_unique_ranks) {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end() || !selects_all_ranks(path)) return;
  std::optional<RankLocations>& ranks = position->second.ranks;
  if (ranks) claim_bytes_ -= ranks->claims.count_storage_bytes();
  ranks.reset();
  if (claim_bytes_ + claims.count_storage_bytes() > kMaxClaimBytes) return;
  claim_bytes_ += claims.count_storage_bytes();
  ranks = {start_time, std::move(answering_nodes), std::move(claims), has_unique_ranks};
}

void JobLocator::renew_leases(const Path& path, uint64_t node_count) {
  if (!is_worth_pruning(node_count)) return;
  const TimePoint now = coordinator_.get_time();
  const auto position = jobs_.find(find_job_name(path));
  if (!survey_time_ || now >= *survey_time_ + (position == jobs_.end() ? kMinSurveyInterval : kRenewalAge))
    start_survey();
  if (position == jobs_.end() || selects_all_ranks(path)) return;
  Job& job = position->second;
  if (now < job.next_open_time || (job.ranks && now < job.ranks->start_time + kRenewalAge) ||
      job.nodes.size() < 2 * node_count)
    return;
  job.next_open_time = now + kRenewalAge;
  open_job_({{path.components[0], path.components[1], {.is_selector = true, .text = "all"}},
             {.timeout = kRenewalTimeout}});
}

// One round trip serves all jobs.
void JobLocator::start_survey() {
  if (std::exchange(is_survey_pending_, true)) return;
  struct Survey {
    Jobs jobs;
    uint64_t byte_count = 0;
  };
  const auto survey = std::make_shared<Survey>();
  const auto add_span = [survey](const OpenSpan& span, const OpenRecord& record) {
    for (const std::string& name : record.job_names) {
      if (survey->byte_count > kMaxSurveyBytes) return;
      const auto [job, is_new] = survey->jobs.try_emplace(name);
      job->second.nodes.insert_range(span.first_node, uint64_t{span.first_node} + span.node_count);
      survey->byte_count += sizeof(Range) + (is_new ? sizeof(*job) + name.size() : 0);
    }
  };
  const uint64_t number = coordinator_.begin_operation();
  coordinator_.add_group(number);  // A node fails an open whose group is not in the session state.
  coordinator_.start_exchange(
      {.operation_number = number,
       .body = OpenOperation{.path = std::string(kJobsDirectory), .survey_kind = SurveyKind::kLocalJobs},
       .targets = coordinator_.get_roster().get_nodes(),
       .deadlines = coordinator_.compute_deadlines(kRenewalTimeout),
       .on_state = [add_span](std::string_view state) { return for_each_open_span(state, add_span); },
       .on_done =
           [this, survey, number, start_time = coordinator_.get_time()](const Coverage& coverage) {
             coordinator_.end_operation(number);
             coordinator_.remove_group(number);
             finish_survey(start_time,
                           survey->byte_count > kMaxSurveyBytes ? Jobs() : std::move(survey->jobs),
                           find_answering_nodes(coverage));
           }});
}

void JobLocator::finish_survey(TimePoint start_time, Jobs jobs, RangeSet answering_nodes) {
  is_survey_pending_ = false;
  claim_bytes_ = 0;
  for (auto& [name, job] : jobs) {
    const auto previous = jobs_.find(name);
    if (previous == jobs_.end()) continue;
    previous->second.nodes = std::move(job.nodes);
    job = std::move(previous->second);
    if (job.ranks && !is_valid(job.ranks->start_time)) job.ranks.reset();
    if (job.ranks) claim_bytes_ += job.ranks->claims.count_storage_bytes();
  }
  jobs_ = std::move(jobs);
  surveyed_nodes_ = std::move(answering_nodes);
  survey_time_ = start_time;
}

}  // namespace tgfs
