// Compares NameTable with a plain vector of names.
#include "base/sets/name_table.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace tgfs {
namespace {

using Names = std::vector<std::string>;

uint32_t generate_below(uint32_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange<uint32_t>(0, limit));
}

std::string generate_text() {
  static const Names fragments = {"n", "0",  "1", "9", "-",   "/",    ".",
                                  "%", "2F", ",", "[", "all", "\xc3", "999999999"};
  std::string text;
  for (uint32_t count = generate_below(5); count > 0; --count) text += *rc::gen::elementOf(fragments);
  return text;
}

// Generates overlapping block and cyclic placements, and names with special characters.
std::vector<NameRun> generate_runs() {
  std::vector<NameRun> runs;
  for (uint32_t group_count = generate_below(8); group_count > 0; --group_count) {
    if (const std::string name = generate_text(); !name.empty()) append_name(runs, name);
    NameRun run{.prefix = generate_below(3) == 0 ? generate_text() : "",
                .suffix = generate_below(5) == 0 ? generate_text() : "",
                .width = *rc::gen::element<uint8_t>(1, 1, 1, 2, 3, 9),
                .first = generate_below(110),
                .stride = 1 + generate_below(4),
                .count = generate_below(30)};
    for (uint32_t node_count = generate_below(5); node_count > 0; --node_count) {
      runs.push_back(run);
      run.first += run.stride == 1 ? run.count : 1;
    }
  }
  return runs;
}

Names expand_runs(const std::vector<NameRun>& runs) {
  Names names;
  for (const NameRun& run : runs) {
    for (uint32_t index = 0; index < run.count; ++index) names.push_back(get_name(run, index));
  }
  return names;
}

Names sort_all(Names names) {
  std::ranges::sort(names);
  return names;
}

Names sort_distinct(const Names& names) {
  const std::set<std::string> distinct(names.begin(), names.end());
  return {distinct.begin(), distinct.end()};
}

RC_GTEST_PROP(NameTableTest, KeepsTheSequenceOfNames, ()) {
  const auto runs = generate_runs();
  const Names names = expand_runs(runs);
  const NameTable table(runs);
  RC_ASSERT(table.size() == names.size());
  std::vector<NameRun> appended;
  for (uint32_t index = 0; index < names.size(); ++index) {
    RC_ASSERT(table.get_name(index) == names[index]);
    append_name(appended, names[index]);
  }
  RC_ASSERT(expand_runs(appended) == names);
}

RC_GTEST_PROP(NameTableTest, FoldedTextParsesToTheSameNames, ()) {
  const Names names = expand_runs(generate_runs());
  const Names expected = sort_distinct(names);
  const NameSet set = NameSet::parse(fold_names(names)).value();
  RC_ASSERT(sort_all(set.expand()) == expected);
  RC_ASSERT(sort_all(expand_runs(set.get_runs())) == expected);
  for (const std::string& name : names) RC_ASSERT(set.contains(name));
  for (const std::string& name : expand_runs(generate_runs())) {
    RC_ASSERT(set.contains(name) == std::ranges::binary_search(expected, name));
  }
}

RC_GTEST_PROP(NameTableTest, FindsDuplicatesMatchesAndMissingNames, ()) {
  const auto runs = generate_runs();
  const auto other_runs = generate_runs();
  const Names names = expand_runs(runs);
  Names other_names = sort_distinct(expand_runs(other_runs));
  const NameTable table(runs);
  const RangeSet duplicates = table.find_duplicates();
  const RangeSet matches = table.find_indexes(NameSet::parse(fold_names(other_names)).value());
  const std::multiset<std::string> name_counts(names.begin(), names.end());
  for (uint32_t index = 0; index < names.size(); ++index) {
    RC_ASSERT(duplicates.contains(index) == (name_counts.count(names[index]) > 1));
    RC_ASSERT(matches.contains(index) == std::ranges::binary_search(other_names, names[index]));
  }
  std::erase_if(other_names, [&](const std::string& name) { return name_counts.contains(name); });
  RC_ASSERT(sort_all(expand_runs(table.find_missing(other_runs))) == other_names);
}

RC_GTEST_PROP(NameTableTest, EveryFormOfPartitionFoldsEachLabelsNames, ()) {
  constexpr uint32_t kLabelCount = 3;
  const NameTable table(generate_runs());
  const uint32_t max_run_length = *rc::gen::element(3, 200);
  std::vector<LabelRun> runs;
  std::vector<uint32_t> labels;
  std::vector<RangeSet> indexes(kLabelCount + 1);
  while (labels.size() < table.size()) {
    const LabelRun run{generate_below(kLabelCount + 1),
                       std::min<uint32_t>(generate_below(max_run_length) + 1, table.size() - labels.size())};
    runs.push_back(run);
    indexes[run.label].insert_range(labels.size(), labels.size() + run.count);
    labels.insert(labels.end(), run.count, run.label);
  }
  const Names texts = table.format_partition(labels, kLabelCount);
  RC_ASSERT(table.format_partition(runs, kLabelCount) == texts);
  RC_ASSERT(table.format_partition(std::vector<uint8_t>(labels.begin(), labels.end()), kLabelCount) == texts);
  for (uint32_t label = 0; label < kLabelCount; ++label) {
    Names expected;
    indexes[label].for_each([&](uint64_t index) { expected.push_back(table.get_name(index)); });
    RC_ASSERT(expand_runs(table.select_runs(indexes[label])) == expected);
    RC_ASSERT(sort_all(NameSet::parse(texts[label]).value().expand()) == sort_distinct(expected));
    RC_ASSERT(sort_all(NameSet::parse(table.format_names(indexes[label])).value().expand()) ==
              sort_distinct(expected));
  }
}

TEST(NameTableTest, FoldsCyclicPlacementInAnyNodeOrder) {
  constexpr uint32_t kNodeCount = 1000;
  for (const uint32_t multiplier : {1, 37}) {
    std::vector<NameRun> runs;
    for (uint32_t node = 1; node < kNodeCount; ++node) {
      runs.push_back({.first = node * multiplier % kNodeCount, .stride = kNodeCount, .count = 3});
    }
    const NameTable table(runs);
    EXPECT_EQ(table.format_names(RangeSet::from_range(0, table.size())), "1-999,1001-1999,2001-2999");
    EXPECT_EQ(table.format_names(RangeSet::from_value(1)), std::to_string(kNodeCount + multiplier));
    EXPECT_EQ(expand_runs(table.find_missing(std::vector{NameRun{.count = 3 * kNodeCount}})),
              (Names{"0", "1000", "2000"}));
  }
}

RC_GTEST_PROP(NameTableTest, JoinsRangesAcrossBatches, (uint32_t seed)) {
  constexpr uint32_t kRankCount = 20'000;
  std::mt19937 random(seed);
  std::vector<uint8_t> labels(kRankCount);
  std::vector<RangeSet> ranks(2);
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    labels[rank] = random() % 2;
    ranks[labels[rank]].insert(rank);
  }
  const Names expected = {format_range_list(ranks[0]), format_range_list(ranks[1])};
  RC_ASSERT(NameTable({NameRun{.count = kRankCount}}).format_partition(labels, 2) == expected);
}

TEST(NameTableTest, PrintsNumbersOfEveryLength) {
  RangeSet values;
  Names names;
  for (uint64_t value = 0; value < 999'999'999'999'999'999; value += value / 500 + 2) {
    values.insert(value);
    names.push_back(std::to_string(value));
  }
  EXPECT_EQ(fold_names(names), format_range_list(values));
}

}  // namespace
}  // namespace tgfs
