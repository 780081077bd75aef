#include "protocol/overlay/listing_merge.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tgfs {
namespace {

std::multiset<std::string> expand_names(std::span<const ListingEntry> entries) {
  std::multiset<std::string> names;
  for (const ListingEntry& entry : entries) {
    for (uint32_t index = 0; index < entry.names.count * entry.node_count; ++index)
      names.insert(get_name(entry.names, index % entry.names.count));
  }
  return names;
}

// Merges one entry of each node in a tree of fan-out 4.
std::vector<ListingEntry> merge_in_tree(std::span<const ListingEntry> entries) {
  std::vector<std::string> states;
  for (const ListingEntry& entry : entries) states.push_back(encode_value(std::vector{entry}));
  for (size_t begin = 0; begin + 1 < states.size(); begin += 4) {
    const auto inputs = std::span(states).subspan(begin, 4);
    states.push_back(
        encode_value(merge_listings(std::vector<std::string_view>(inputs.begin(), inputs.end())).value()));
  }
  return decode_value<std::vector<ListingEntry>>(states.back()).value();
}

TEST(ListingMergeTest, RanksOfBlockAndCyclicPlacementsBecomeOneRun) {
  for (const bool is_cyclic : {false, true}) {
    std::vector<ListingEntry> entries;
    for (uint64_t node = 0; node < 256; ++node) {
      entries.push_back(
          {.names = {.first = is_cyclic ? node : node * 8, .stride = is_cyclic ? 256U : 1, .count = 8}});
    }
    const std::vector<ListingEntry> merged = merge_in_tree(entries);
    EXPECT_EQ(merged.size(), 1);
    EXPECT_EQ(expand_names(merged), expand_names(entries));
  }
}

TEST(ListingMergeTest, EveryNameKeepsItsNodeCount) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto draw_number = [&random](uint32_t end) { return static_cast<uint32_t>(random() % end); };
    std::vector<ListingEntry> entries(64);
    for (ListingEntry& entry : entries) {
      entry = {.names = {.width = static_cast<uint8_t>(1 + draw_number(2)),
                         .first = draw_number(12),
                         .stride = 1 + draw_number(2),
                         .count = 1 + draw_number(3)},
               .is_exclusive = draw_number(8) != 0};
    }
    EXPECT_EQ(expand_names(merge_in_tree(entries)), expand_names(entries)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tgfs
