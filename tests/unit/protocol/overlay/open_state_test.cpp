#include "protocol/overlay/open_state.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tgfs {
namespace {

using Records = std::map<NodeId, OpenRecord>;

// Merges in a tree of `fan_out`.
std::string merge_records(const Records& records, size_t fan_out) {
  std::vector<std::string> states;
  for (const auto& [node, record] : records) states.push_back(encode_open_state(node, record));
  while (states.size() > 1) {
    const std::vector<std::string> inputs = std::exchange(states, {});
    for (auto begin = inputs.begin(); begin != inputs.end();) {
      const auto end = begin + std::min<ptrdiff_t>(static_cast<ptrdiff_t>(fan_out), inputs.end() - begin);
      states.push_back(
          merge_open_states(std::vector<std::string_view>(std::exchange(begin, end), end)).value());
    }
  }
  return states.front();
}

TEST(OpenStateTest, RegularPlacementsTakeConstantSpace) {
  Records block;
  Records cyclic;
  for (NodeId node = 0; node < 1000; ++node) {
    block[node] = {.members = {{.first = uint64_t{node} * 32, .count = 32}}};
    cyclic[node] = {.members = {{.first = node, .stride = 1000, .count = 32}}};
  }
  EXPECT_LT(merge_records(block, 32).size(), 32);
  EXPECT_LT(merge_records(cyclic, 32).size(), 32);
}

TEST(OpenStateTest, MergingPreservesEveryRecord) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto is_irregular = [&] { return random() % (2 + seed % 20) == 0; };
    Records records;
    for (NodeId node = 0; node < 60; node += is_irregular() ? 2 : 1) {
      OpenRecord& record =
          records[node] = {.write_access = is_irregular() ? WriteAccess::kData : WriteAccess::kNone};
      if (is_irregular()) continue;
      record.members.push_back(
          {.first = is_irregular() ? random() % 100 : node * 4, .count = is_irregular() ? 3U : 4U});
      if (is_irregular()) record.members.push_back({.prefix = "other", .first = 7});
    }
    size_t record_count = 0;
    ASSERT_TRUE(for_each_open_record(
        merge_records(records, 2 + seed % 7), [&](NodeId node, const OpenRecord& record) {
          ++record_count;
          EXPECT_EQ(encode_value(record), encode_value(records.at(node))) << seed;
        }));
    EXPECT_EQ(record_count, records.size());
  }
}

TEST(OpenStateTest, TruncatedStateIsRefused) {
  std::string state = encode_open_state(0, {.members = {{.count = 2}}});
  state.pop_back();
  EXPECT_FALSE(merge_open_states(std::vector<std::string_view>{state}));
  EXPECT_FALSE(for_each_open_record(state, [](NodeId /*node*/, const OpenRecord& /*record*/) {}));
}

}  // namespace
}  // namespace tgfs
