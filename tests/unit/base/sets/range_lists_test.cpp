#include "base/sets/range_lists.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/sets/name_table.h"

namespace tgfs {
namespace {

// Block, cyclic, or uneven with gaps and in random order.
std::vector<NameRun> generate_placement(uint32_t kind, std::mt19937& random) {
  std::vector<NameRun> runs;
  if (kind == 0) return {{.first = random() % 3, .count = static_cast<uint32_t>(99'990 + random() % 20)}};
  for (uint64_t node = 0, end = 0; node < 300; ++node) {
    const auto count = static_cast<uint32_t>(1 + random() % 700);
    runs.push_back(kind == 1 ? NameRun{.first = node, .stride = 300, .count = node < 7 ? 401U : 400U}
                             : NameRun{.first = end, .count = count});
    end += count + (random() % 20 == 0 ? random() % 15'000 : 0);
  }
  if (kind == 2) std::ranges::shuffle(runs, random);
  return runs;
}

TEST(RangeListsTest, EveryRangeEqualsThatOfTheFoldedText) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const NameTable table(generate_placement(seed % 3, random));
    const uint32_t label_count = std::array{1U, 3U, 40U, 300U}.at(seed % 4);
    const uint32_t max_run_length = std::array{1U, 2U, 5U, 100U, 30'000U}.at(seed % 5);
    std::vector<uint32_t> labels;
    while (labels.size() < table.size())
      labels.insert(labels.end(), 1 + random() % max_run_length, random() % (label_count + 1));
    labels.resize(table.size());

    const SortedNames& names = table.get_sorted_names();
    ASSERT_TRUE(can_build_range_lists(names, label_count));
    const auto lists =
        label_count < UINT8_MAX
            ? build_range_lists<uint8_t>(names, std::vector<uint8_t>(labels.begin(), labels.end()),
                                         label_count, run_in_parallel)
            : build_range_lists<uint32_t>(names, labels, label_count, run_in_parallel);
    const std::vector<std::string> texts = table.format_partition(labels, label_count);
    for (uint32_t label = 0; label < label_count; ++label) {
      const std::string_view text = texts[label];
      ASSERT_EQ(lists[label]->size(), text.size()) << seed;
      for (size_t offset = 0, size = 0; offset < text.size(); offset += size) {
        size = std::min<size_t>(1 + random() % (1U << random() % 16), text.size() - offset);
        ASSERT_EQ(lists[label]->render_range(offset, size).view, text.substr(offset, size)) << seed;
      }
    }
  }
}

TEST(RangeListsTest, TakesOnlyDistinctPlainNumbers) {
  const NameRun ranks{.count = 50'000};
  for (const NameRun& other : {NameRun{.first = 7}, NameRun{.prefix = "n"},
                               NameRun{.width = 6, .first = 60'000}, NameRun{.first = 1'000'000'000}}) {
    EXPECT_FALSE(can_build_range_lists(NameTable({ranks, other}).get_sorted_names(), 2));
  }
}

}  // namespace
}  // namespace tgfs
