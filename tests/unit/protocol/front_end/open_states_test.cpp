// Compares opens that use the MembershipCache with opens that decode every record.
#include "protocol/front_end/open_states.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace tgfs {
namespace {

constexpr uint32_t kNodeCount = 900;
constexpr uint32_t kRanksPerNode = 4;

// The first rank of each node, or nothing for a node that does not respond.
using Placement = std::vector<std::optional<uint32_t>>;

std::string encode_node_state(NodeId node, uint32_t first_rank, uint32_t rank_count) {
  ClaimBuilder claims;
  for (uint32_t index = 0; index < rank_count; ++index) claims.add_member({"job", first_rank + index}, index);
  return encode_open_state(node, {.members = {{.first = first_rank, .count = rank_count}},
                                  .ranks = {claims.build_claims(first_rank)}});
}

class OpenStatesTest : public testing::Test {
 protected:
  OpenStatesTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      roster_.expect_node(fmt::format("cn{}", node));
      placement_.emplace_back(node * kRanksPerNode);
    }
    // The first nodes stay regular, so that their spans depend on the grouping.
    std::shuffle(placement_.begin() + 100, placement_.end(), random_);
  }

  // The nodes respond in random groups, and those in a random order.
  Membership open_group(MembershipCache* cache, JobHistory& history) {
    std::vector<std::pair<RangeSet, std::vector<std::string>>> groups;
    RangeSet responding_nodes;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (!placement_[node]) continue;
      if (groups.empty() || random_() % 40 == 0) groups.emplace_back();
      responding_nodes.insert(node);
      groups.back().first.insert(node);
      groups.back().second.push_back(
          encode_node_state(node, *placement_[node], kRanksPerNode - (node == short_node_ ? 1 : 0)));
    }
    std::ranges::shuffle(groups, random_);
    OpenStates states(std::make_shared<MemoryReservation>(budget_), nullptr, cache);
    for (const auto& [nodes, parts] : groups)
      states.add_state(nodes,
                       merge_open_states(std::vector<std::string_view>(parts.begin(), parts.end())).value());
    std::vector<Failure> failures;
    EXPECT_TRUE(states.finish_states(roster_, failures));
    EXPECT_TRUE(failures.empty());
    return states.get_builder()
        ->build_membership(parse_path("views/ranks/@all").value(), roster_, history,
                           {kNodeCount, responding_nodes})
        .value();
  }

  std::mt19937 random_{1};
  Roster roster_;
  Placement placement_;
  NodeId short_node_ = kNoNode;
  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>("the test", 16 << 20);
  MembershipCache cache_{budget_};
};

bool share_names(const Membership& left, const Membership& right) {
  return &left.table.names.get_sorted_names() == &right.table.names.get_sorted_names();
}

TEST_F(OpenStatesTest, UnchangedJobSharesItsTableInAnyGrouping) {
  JobHistory history(roster_);
  const Membership first = open_group(&cache_, history);
  EXPECT_TRUE(share_names(first, open_group(&cache_, history)));
  // Another cache takes the whole budget.
  ASSERT_TRUE(budget_->reserve_cached_bytes(budget_->get_limit_bytes()));
  EXPECT_FALSE(share_names(first, open_group(&cache_, history)));
}

TEST_F(OpenStatesTest, OpenGroupsCountASharedTableOnce) {
  JobHistory history(roster_);
  const Membership first = open_group(&cache_, history);
  const uint64_t byte_count = count_storage_bytes(first);
  SharedReservation first_memory = cache_.reserve_membership(first).value();
  EXPECT_EQ(budget_->get_used_bytes(), byte_count);
  SharedReservation second_memory = cache_.reserve_membership(open_group(&cache_, history)).value();
  EXPECT_EQ(budget_->get_used_bytes(), 2 * byte_count - first.table.names.count_storage_bytes());
  first_memory.reset();
  EXPECT_EQ(budget_->get_used_bytes(), byte_count);
  second_memory.reset();
  EXPECT_EQ(budget_->get_used_bytes(), 0);
}

TEST_F(OpenStatesTest, EveryChangeShowsInTheNextOpen) {
  JobHistory history(roster_);
  JobHistory expected_history(roster_);
  const Placement original = placement_;
  for (int step = 0; step < 120; ++step) {
    const NodeId node = random_() % kNodeCount;
    const NodeId other_node = random_() % kNodeCount;
    switch (random_() % 6) {
      case 0:
        std::swap(placement_[node], placement_[other_node]);
        break;
      case 1:
        placement_[node] = placement_[other_node];  // A second claim.
        break;
      case 2:
        placement_[node].reset();
        break;
      case 3:
        short_node_ = node;
        break;
      case 4:
        placement_ = original;
        short_node_ = kNoNode;
        break;
      default:
        break;
    }
    const Membership actual = open_group(&cache_, history);
    const Membership expected = open_group(nullptr, expected_history);
    ASSERT_EQ(actual.table.offsets, expected.table.offsets) << step;
    ASSERT_EQ(actual.table.names.get_encoded_runs(), expected.table.names.get_encoded_runs()) << step;
    ASSERT_EQ(encode_value(actual), encode_value(expected)) << step;
  }
}

}  // namespace
}  // namespace tgfs
