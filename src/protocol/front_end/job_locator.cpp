#include "protocol/front_end/job_locator.h"

#include "protocol/front_end/rank_selection.h"

namespace tgfs {
namespace {

// A survey of all nodes finds all new jobs at once, and forgets those that have ended.
constexpr Duration kMinFullSurveyInterval = std::chrono::seconds(60);
constexpr Duration kMinSurveyInterval = std::chrono::milliseconds(500);
constexpr Duration kSurveyTimeout = std::chrono::seconds(2);
// Nodes whose claims exceed this are asked by every open.
constexpr uint64_t kMaxClaimBytes = 16 << 20;
constexpr size_t kMaxAbsentRangeCount = 16;

}  // namespace

bool JobLocator::NodeRanks::intersects(const Range& ranks) const {
  if (ranks.begin > last || ranks.end <= first) return false;
  const uint64_t distance = std::max<uint64_t>(ranks.begin, first) - first;
  return first + (distance + stride - 1) / stride * stride < ranks.end;
}

bool JobLocator::is_worth_pruning(uint64_t node_count) const {
  const uint64_t total_count = coordinator_.get_roster().get_nodes().size();
  return total_count > limits_.max_unpruned_node_count && 2 * node_count <= total_count;
}

RangeSet JobLocator::find_claimants(const Path& path, const RangeSet& ranks) const {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return {};
  const Job& job = position->second;
  if (path.components[kRankDepth].is_selector && !path.components[kRankDepth].names) return job.nodes;
  std::vector<NodeId> claimants;
  for (const Range& range : ranks.get_ranges()) {
    for (const NodeRanks& claim : job.claims) {
      if (claim.intersects(range)) claimants.push_back(claim.node);
    }
  }
  std::ranges::sort(claimants);
  RangeSet nodes;
  for (const NodeId node : claimants) nodes.insert(node);
  return nodes;
}

std::optional<JobLocation> JobLocator::locate_ranks(const Path& path) const {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return std::nullopt;
  const auto& [name, job] = *position;
  auto ranks = find_selected_ranks(path);
  if (!ranks || !(*ranks & job.absent_ranks).empty()) return std::nullopt;
  const Roster& roster = coordinator_.get_roster();
  JobLocation location{find_claimants(path, *ranks) & roster.get_nodes()};
  if (location.nodes.empty()) return std::nullopt;
  location.nodes |= roster.get_nodes() - (surveyed_nodes_ - roster.get_failed_daemons());
  if (!is_worth_pruning(location.nodes.size())) return std::nullopt;
  if (!job.has_unique_name) location.check = {name, std::move(*ranks)};
  return location;
}

Counters JobLocator::get_counters() const {
  return {{"pruned_opens", pruned_open_count_}, {"claim_checks", checker_.get_round_trip_count()}};
}

void JobLocator::record_absent_ranks(const Path& path, const RangeSet& absent_ranks) {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return;
  RangeSet& ranks = position->second.absent_ranks;
  ranks = (ranks - find_selected_ranks(path).value()) | absent_ranks;
  if (ranks.get_ranges().size() > kMaxAbsentRangeCount)
    ranks = RangeSet::from_range(ranks.front(), ranks.get_ranges().back().end);
}

void JobLocator::record_nodes(const Path& path, const RangeSet& nodes) {
  if (!is_worth_pruning(nodes.size())) return;
  const Roster& roster = coordinator_.get_roster();
  if (const RangeSet claimants = find_claimants(path, find_selected_ranks(path).value());
      !claimants.includes(nodes))
    stale_nodes_ |= claimants | nodes;
  const TimePoint now = coordinator_.get_time();
  if (now < next_survey_time_) return;
  RangeSet targets = std::exchange(stale_nodes_, {});
  if (claim_bytes_ < kMaxClaimBytes) targets |= roster.get_nodes() - surveyed_nodes_;
  targets = (targets & roster.get_nodes()) - roster.get_failed_daemons();
  if (targets.empty()) return;
  if (now < next_full_survey_time_) return start_survey(targets);
  next_full_survey_time_ = now + kMinFullSurveyInterval;
  start_survey(roster.get_nodes());
}

// One round trip serves all jobs.
void JobLocator::start_survey(const RangeSet& targets) {
  next_survey_time_ = kNever;
  const uint64_t number = coordinator_.begin_operation();
  auto finish_survey = [this, number](const Coverage& /*coverage*/) {
    coordinator_.end_operation(number);
    std::erase_if(jobs_, [](const auto& job) { return job.second.claims.empty(); });
    next_survey_time_ = coordinator_.get_time() + kMinSurveyInterval;
  };
  coordinator_.start_exchange({.operation_number = number,
                               .body = ClaimSurveyOperation{},
                               .targets = targets,
                               .deadlines = coordinator_.compute_deadlines(kSurveyTimeout),
                               .on_covered_state = std::bind_front(&JobLocator::add_claims, this),
                               .on_done = std::move(finish_survey)});
}

Status JobLocator::add_claims(const RangeSet& nodes, std::string_view state) {
  surveyed_nodes_ -= nodes;
  erase_claims(nodes);
  return catch_decode_error([&]() -> Status {
    for (ByteReader reader(state); reader.get_remaining_size() > 0 && claim_bytes_ < kMaxClaimBytes;) {
      NodeClaims record;
      reader.read(record);
      if (!nodes.contains(record.node)) throw DecodeError("claims of another node");
      for (const auto& [claims, has_unique_name] : record.jobs) {
        const auto& [name, runs] = claims;
        const auto [position, is_new] = jobs_.try_emplace(name);
        Job& job = position->second;
        for (const ClaimRun& run : runs) {
          job.claims.push_back({record.node, run.get_rank(0, 0), run.get_rank(0, run.rank_count - 1),
                                std::max(run.stride, 1U)});
        }
        job.nodes.insert(record.node);
        job.has_unique_name &= has_unique_name;
        claim_bytes_ += runs.size() * sizeof(NodeRanks) + (is_new ? sizeof(Job) + name.size() : 0);
      }
      surveyed_nodes_.insert(record.node);
    }
    return {};
  });
}

void JobLocator::erase_claims(const RangeSet& nodes) {
  claim_bytes_ = 0;
  for (auto& [name, job] : jobs_) {
    if (!(job.nodes & nodes).empty()) {
      std::erase_if(job.claims, [&nodes](const NodeRanks& claim) { return nodes.contains(claim.node); });
      job.nodes -= nodes;
    }
    claim_bytes_ += job.claims.size() * sizeof(NodeRanks) + sizeof(Job) + name.size();
  }
}

}  // namespace tgfs
