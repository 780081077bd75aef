#include "tgfs/diagnosis/lagging_ranks.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/sets/name_set.h"
#include "tgfs/diagnosis/rank_bitmap.h"

namespace tgfs::diagnosis {
namespace {

using evidence::GroupCounter;
using evidence::NcclOutlier;
using Classes = std::span<const CommunicationClass>;

// Distinguishes the groups that `counter` stands for.
uint64_t find_first_member(const GroupCounter& counter, uint64_t rank) {
  const uint64_t stride = counter.member_stride;
  return stride == 0 || counter.member_count == 0 ? 0 : rank - rank / stride % counter.member_count * stride;
}

RangeSet list_members(const GroupCounter& counter, uint64_t rank) {
  if (counter.member_stride == 0) return parse_range_list(counter.members).value_or(RangeSet());
  RangeSet members;
  const uint64_t first_member = find_first_member(counter, rank);
  for (uint64_t index = 0; index < counter.member_count; ++index)
    members.insert(first_member + index * counter.member_stride);
  return members;
}

// Compares the counts within each process group of NCCL. Gloo's also count messages, and so differ by design.
class CounterComparison {
 public:
  explicit CounterComparison(Classes classes) {
    // Members create their groups in one order, which distinguishes two groups with equal members.
    std::map<std::pair<GroupCounter, size_t>, Counts> counts_by_group;
    for (const auto& [ranks, communication] : classes) {
      std::map<GroupCounter, size_t> occurrence_counts;
      for (GroupCounter counter : communication.group_counters) {
        const int64_t count = std::exchange(counter.collective_count, 0);
        if (counter.backend == "NCCL" && (counter.member_stride != 0 || !counter.members.empty()))
          counts_by_group[{counter, occurrence_counts[counter]++}].emplace(count, &ranks);
      }
    }
    for (const auto& [group, counts] : counts_by_group) {
      if (counts.begin()->first != counts.rbegin()->first) compare_counts(group.first, counts);
    }
  }

  std::optional<Culprits> select_ranks(const RangeSet& idle_ranks, uint64_t rank_count) const {
    const RangeSet lagging_ranks = lagging_ranks_.make_set();
    if (lagging_ranks.empty()) return std::nullopt;
    // A rank that leads in one group waits there, and lags in its other groups for that reason.
    RangeSet ranks = lagging_ranks - leading_ranks_.make_set();
    if (!(ranks & idle_ranks).empty()) ranks = ranks & idle_ranks;
    // Otherwise a few ranks have started a collective that the others skip.
    if (ranks.empty() || 2 * ranks.size() > rank_count) ranks = minority_ranks_.make_set();
    const Difference& difference = differences_.at(ranks.front());
    return Culprits{
        .ranks = ranks,
        .observation = fmt::format("started {} collectives in a process group of {} ranks, and "
                                   "other members {}",
                                   difference.count, difference.member_count, difference.other_count)};
  }

 private:
  using Counts = std::multimap<int64_t, const RangeSet*, std::greater<>>;

  struct Difference {
    int64_t count = 0;
    int64_t other_count = 0;
    uint32_t member_count = 0;
  };

  void compare_counts(const GroupCounter& shape, const Counts& counts) {
    struct Group {
      int64_t max_count = 0;
      int64_t min_count = 0;
      uint32_t leader_count = 0;
      uint32_t laggard_count = 0;
    };
    absl::flat_hash_map<uint64_t, Group> groups;  // By the first member.
    for (const auto& [count, ranks] : counts) {
      ranks->for_each([&, count = count](uint64_t rank) {
        Group& group = groups.try_emplace(find_first_member(shape, rank), Group{count}).first->second;
        ++(count == group.max_count ? group.leader_count : group.laggard_count);
        group.min_count = count;
      });
    }
    for (const auto& [count, ranks] : counts) {
      RangeSet leaders;
      RangeSet laggards;
      RangeSet minority;
      ranks->for_each([&, count = count](uint64_t rank) {
        const Group& group = groups[find_first_member(shape, rank)];
        if (group.laggard_count == 0) return;
        const bool is_leader = count == group.max_count;
        (is_leader ? leaders : laggards).insert(rank);
        const bool is_minority = is_leader == (group.leader_count < group.laggard_count);
        if (is_minority) minority.insert(rank);
        if (is_minority || !is_leader)
          differences_[rank] = {count, is_leader ? group.min_count : group.max_count, shape.member_count};
      });
      leading_ranks_.add_ranks(leaders);
      lagging_ranks_.add_ranks(laggards);
      minority_ranks_.add_ranks(minority);
    }
  }

  RankBitmap leading_ranks_;
  RankBitmap lagging_ranks_;
  RankBitmap minority_ranks_;  // The smaller side of each group whose counts differ.
  absl::flat_hash_map<uint64_t, Difference> differences_;
};

std::string describe_outlier(const NcclOutlier& outlier) {
  if (outlier.kind == NcclOutlier::Kind::kUnresponsive) return "did not respond to NCCL's RAS service";
  if (outlier.collective_count) {
    return fmt::format("launched {} {} operations on the NCCL communicator {}, and other members {}",
                       *outlier.collective_count, outlier.detail, outlier.communicator,
                       outlier.other_count.value_or(0));
  }
  return fmt::format("reported '{}' on the NCCL communicator {}", outlier.detail, outlier.communicator);
}

// RAS names no member of a majority, so the ranks that lead are unknown. A rank that waits for a laggard lags
// in its other communicators, but not in the one that they share.
std::optional<Culprits> select_outliers(Classes classes, NcclOutlier::Kind kind, const RangeSet& idle_ranks) {
  std::map<uint64_t, std::vector<const NcclOutlier*>> outliers_by_rank;
  for (const CommunicationClass& rank_class : classes) {
    for (const NcclOutlier& outlier : rank_class.communication.nccl.outliers) {
      const bool is_normal_status = outlier.detail == "RUNNING" || outlier.detail == "INIT";
      if (outlier.kind == kind && outlier.rank >= 0 && !is_normal_status)
        outliers_by_rank[*outlier.rank].push_back(&outlier);
    }
  }
  std::map<std::pair<bool, size_t>, RangeSet> ranks_by_weight;
  for (const auto& [rank, outliers] : outliers_by_rank) {
    std::set<std::string_view> communicators;
    for (const NcclOutlier* outlier : outliers) communicators.insert(outlier->communicator);
    ranks_by_weight[{idle_ranks.contains(rank), communicators.size()}].insert(rank);
  }
  if (ranks_by_weight.empty()) return std::nullopt;
  const RangeSet& ranks = ranks_by_weight.rbegin()->second;
  return Culprits{.ranks = ranks, .observation = describe_outlier(*outliers_by_rank[ranks.front()].front())};
}

}  // namespace

std::optional<Culprits> find_lagging_ranks(Classes classes, const RangeSet& idle_ranks) {
  using enum NcclOutlier::Kind;
  uint64_t rank_count = 0;
  for (const CommunicationClass& rank_class : classes) rank_count += rank_class.ranks.size();
  auto culprits = select_outliers(classes, kUnresponsive, idle_ranks);
  if (!culprits) culprits = CounterComparison(classes).select_ranks(idle_ranks, rank_count);
  for (const NcclOutlier::Kind kind : {kLagging, kFailed, kOtherStatus, kLeading}) {
    if (!culprits) culprits = select_outliers(classes, kind, idle_ranks);
  }
  return culprits;
}

RangeSet find_shared_communicator(Classes classes, const RangeSet& ranks) {
  const auto rank_class = std::ranges::find_if(
      classes, [&](const CommunicationClass& candidate) { return candidate.ranks.contains(ranks.front()); });
  RangeSet smallest;
  if (rank_class == classes.end()) return smallest;
  const auto add_candidate = [&](RangeSet members) {
    if (members.includes(ranks) && (smallest.empty() || members.size() < smallest.size()))
      smallest = std::move(members);
  };
  for (const GroupCounter& counter : rank_class->communication.group_counters)
    add_candidate(list_members(counter, ranks.front()));
  for (const evidence::Operation& operation : rank_class->communication.operations) {
    if (operation.communicator)
      add_candidate(parse_range_list(operation.communicator->members).value_or(RangeSet()));
  }
  return smallest;
}

}  // namespace tgfs::diagnosis
