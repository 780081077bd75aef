#include "protocol/front_end/job_locator.h"

#include "protocol/front_end/missing_nodes.h"
#include "protocol/front_end/rank_selection.h"

namespace tgfs {
namespace {

// The rest of kJobWatchDuration allows for clocks that differ in rate.
constexpr Duration kWatchLifetime = kJobWatchDuration * 9 / 10;
constexpr Duration kRenewalAge = kJobWatchDuration * 2 / 3;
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

void JobLocator::check_watches() {
  if (watch_time_ && coordinator_.get_time() >= *watch_time_ + kWatchLifetime) {
    watched_nodes_ = {};
    watch_time_.reset();
  }
  const Roster& roster = coordinator_.get_roster();
  if (std::exchange(plan_number_, roster.get_plan_number()) == roster.get_plan_number()) return;
  RangeSet restarted_nodes;
  for (NodeId node = 0; node < incarnations_.size(); ++node) {
    if (roster.get_entries()[node].identity.incarnation != incarnations_[node]) restarted_nodes.insert(node);
  }
  watched_nodes_ -= restarted_nodes;
  changed_nodes_ |= restarted_nodes;
}

std::optional<RangeSet> JobLocator::find_nodes(const Path& path) {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return std::nullopt;
  const Job& job = position->second;
  const auto ranks = find_selected_ranks(path);
  if (!ranks || !(*ranks & job.absent_ranks).empty()) return std::nullopt;
  check_watches();
  RangeSet nodes;
  if (path.components[kRankDepth].is_selector && !path.components[kRankDepth].names) {
    nodes = job.nodes;
  } else {
    std::vector<NodeId> claimants;
    for (const Range& range : ranks->get_ranges()) {
      for (const NodeRanks& claim : job.claims) {
        if (claim.intersects(range)) claimants.push_back(claim.node);
      }
    }
    std::ranges::sort(claimants);
    for (const NodeId node : claimants) nodes.insert(node);
  }
  const Roster& roster = coordinator_.get_roster();
  nodes = (nodes | (roster.get_nodes() - watched_nodes_) | roster.get_failed_daemons()) & roster.get_nodes();
  return is_worth_pruning(nodes.size()) ? std::optional(std::move(nodes)) : std::nullopt;
}

void JobLocator::record_absent_ranks(const Path& path, const RangeSet& absent_ranks) {
  const auto position = jobs_.find(find_job_name(path));
  if (position == jobs_.end()) return;
  RangeSet& ranks = position->second.absent_ranks;
  ranks = (ranks - find_selected_ranks(path).value()) | absent_ranks;
  if (ranks.get_ranges().size() > kMaxAbsentRangeCount)
    ranks = RangeSet::from_range(ranks.front(), ranks.get_ranges().back().end);
}

void JobLocator::handle_notice(const EventNotice& notice) {
  const auto group = std::ranges::find(notice.groups, kJobWatchNoticeId, &EventNotice::Group::id);
  if (group == notice.groups.end()) return;
  watched_nodes_ -= group->nodes;
  changed_nodes_ |= group->nodes;
}

void JobLocator::renew_watches(uint64_t node_count) {
  const TimePoint now = coordinator_.get_time();
  if (!is_worth_pruning(node_count) || now < next_survey_time_) return;
  check_watches();
  const Roster& roster = coordinator_.get_roster();
  if (!watch_time_ || now >= *watch_time_ + kRenewalAge) return start_survey(roster.get_nodes());
  const RangeSet unknown_nodes = roster.get_nodes() - watched_nodes_ - roster.get_failed_daemons();
  if (!unknown_nodes.empty() && claim_bytes_ < kMaxClaimBytes) start_survey(unknown_nodes);
}

// One round trip serves all jobs.
void JobLocator::start_survey(const RangeSet& targets) {
  const Roster& roster = coordinator_.get_roster();
  const TimePoint start_time = coordinator_.get_time();
  next_survey_time_ = kNever;
  changed_nodes_ = {};
  incarnations_.resize(roster.get_entries().size());
  targets.for_each(
      [&](uint64_t node) { incarnations_[node] = roster.get_entries()[node].identity.incarnation; });
  if (!watch_time_) watch_time_ = start_time;
  const uint64_t number = coordinator_.begin_operation();
  auto finish_survey = [this, number, targets, start_time](const Coverage& coverage) {
    coordinator_.end_operation(number);
    // Such a node may have begun a new watch, from claims that have not arrived.
    watched_nodes_ -= targets - find_answering_nodes(coverage);
    if (targets.includes(watched_nodes_)) watch_time_ = start_time;
    if (!watch_time_) watched_nodes_ = {};
    erase_claims(RangeSet::from_range(0, incarnations_.size()) - watched_nodes_);
    std::erase_if(jobs_, [](const auto& job) { return job.second.claims.empty(); });
    next_survey_time_ = coordinator_.get_time() + kMinSurveyInterval;
  };
  coordinator_.start_exchange({.operation_number = number,
                               .body = JobWatchOperation{},
                               .targets = targets,
                               .deadlines = coordinator_.compute_deadlines(kSurveyTimeout),
                               .on_covered_state = std::bind_front(&JobLocator::add_claims, this),
                               .on_done = std::move(finish_survey)});
}

// Invariant: a notice that arrives during a survey outlasts it, because the change may follow the node's
// reply.
Status JobLocator::add_claims(const RangeSet& nodes, std::string_view state) {
  watched_nodes_ -= nodes;
  erase_claims(nodes);
  RangeSet known_nodes;
  Status status = catch_decode_error([&]() -> Status {
    for (ByteReader reader(state); reader.get_remaining_size() > 0 && claim_bytes_ < kMaxClaimBytes;) {
      NodeClaims record;
      reader.read(record);
      if (!nodes.contains(record.node)) throw DecodeError("claims of another node");
      for (const auto& [name, runs] : record.jobs) {
        const auto [position, is_new] = jobs_.try_emplace(name);
        Job& job = position->second;
        for (const ClaimRun& run : runs) {
          job.claims.push_back({record.node, run.get_rank(0, 0), run.get_rank(0, run.rank_count - 1),
                                std::max(run.stride, 1U)});
        }
        job.nodes.insert(record.node);
        claim_bytes_ += runs.size() * sizeof(NodeRanks) + (is_new ? sizeof(Job) + name.size() : 0);
      }
      known_nodes.insert(record.node);
    }
    return {};
  });
  watched_nodes_ |= known_nodes - changed_nodes_;
  return status;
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
