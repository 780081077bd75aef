#include "protocol/front_end/rank_locations.h"

#include "protocol/front_end/open_operation.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr size_t kJobIndex = 1;  // jobs/JOB/RANK
constexpr size_t kRankIndex = 2;
// The memberships are outside the front end's budget.
constexpr size_t kMaxJobCount = 4;
constexpr uint64_t kMaxMembershipBytes = uint64_t{4} << 20;
constexpr size_t kMaxSelectorBytes = 4096;

bool selects_all_ranks(const PathComponent& ranks) { return ranks.is_selector && !ranks.names; }

}  // namespace

bool RankLocations::is_rank_path(const Path& path) const {
  return coordinator_.get_roster().get_nodes().size() >= kMinNodeCount &&
         has_literal_component(path, 0, kJobsDirectory) && path.components.size() > kRankIndex &&
         path.get_selector_count() == (path.components[kRankIndex].is_selector ? 1 : 0) &&
         path.options.where.empty();
}

RankLocations::Job& RankLocations::get_job(const Path& path) {
  const std::string& name = path.components[kJobIndex].text;
  if (jobs_.size() == kMaxJobCount && !jobs_.contains(name))
    jobs_.erase(std::ranges::min_element(jobs_, {}, [](const auto& entry) { return entry.second.expiry; }));
  return jobs_[name];
}

void RankLocations::record_open(const Path& path, const std::shared_ptr<const Membership>& membership,
                                uint64_t plan_count) {
  if (!is_rank_path(path)) return;
  // Any open that has found an ambiguous or missing rank ends the use of the locations.
  if (!membership->undecided.empty() || count_storage_bytes(*membership) > kMaxMembershipBytes)
    return forget_job(path);
  if (!selects_all_ranks(path.components[kRankIndex])) return;
  Job& job = get_job(path);
  job.membership = membership;
  job.plan_count = plan_count;
  job.expiry = coordinator_.get_time() + kLifetime;
}

std::optional<RangeSet> RankLocations::find_nodes(const Path& path, OpenMode mode) {
  // Invariant: no write reaches a rank that another node claims too, and a result names every failed node.
  if (mode != OpenMode::kRead || !is_rank_path(path)) return std::nullopt;
  const Roster& roster = coordinator_.get_roster();
  const PathComponent& ranks = path.components[kRankIndex];
  if (selects_all_ranks(ranks) || ranks.text.size() > kMaxSelectorBytes ||
      !(roster.get_failed_daemons() & roster.get_nodes()).empty()) {
    return std::nullopt;
  }
  Job& job = get_job(path);
  if (!job.membership || job.plan_count != coordinator_.get_plan_count() ||
      coordinator_.get_time() > job.expiry) {
    record_miss(path, job);
    return std::nullopt;
  }
  const auto names = ranks.names ? *ranks.names : NameSet::parse(fold_names({&ranks.text, 1}));
  if (!names) return std::nullopt;
  const MemberTable& table = job.membership->table;
  if (!table.names.find_missing(names->get_runs()).empty()) return std::nullopt;
  RangeSet nodes;
  const RangeSet indexes = table.names.find_indexes(*names);
  for (const Range& range : indexes.get_ranges())
    nodes.insert_range(table.get_node(range.begin), table.get_node(range.end - 1) + 1);
  return nodes & job.membership->nodes;
}

// A single open of a few ranks costs one trip. From the second on, one more trip finds all ranks for the
// others.
void RankLocations::record_miss(const Path& path, Job& job) {
  const TimePoint now = coordinator_.get_time();
  if (std::exchange(job.miss_time, now) + kLifetime < now || now < job.refresh_time + kLifetime) return;
  job.refresh_time = now;
  const Path ranks{{path.components[0], path.components[kJobIndex], {.is_selector = true, .text = "all"}}};
  start_open(coordinator_, {ranks, OpenMode::kDirectory},
             [this, ranks, plan_count = coordinator_.get_plan_count()](Result<OpenedGroup> group) {
               if (!group) return;
               coordinator_.remove_group(group->id);
               record_open(ranks, std::make_shared<const Membership>(std::move(group->membership)),
                           plan_count);
             });
}

}  // namespace tgfs
