#include "base/common/function_ids.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/common/lines.h"

namespace tgfs {
namespace {

// Frames end with semicolons.
std::vector<std::string> prune_stacks(const std::vector<std::string>& stacks) {
  FunctionIdPruner pruner;
  for (const std::string& stack : stacks) pruner.add_names(split_fields(stack, ';'));
  for (const std::string& stack : stacks) pruner.add_callers(split_fields(stack, ';'));
  std::vector<std::string> results;
  for (const std::string& stack : stacks) {
    const auto frames = split_fields(stack, ';');
    const std::vector<bool> is_needed = pruner.find_needed_ids(frames);
    std::string& result = results.emplace_back();
    for (size_t index = 0; index < frames.size(); ++index)
      result.append(is_needed[index] ? std::string(frames[index]) : remove_function_ids(frames[index])) +=
          ';';
  }
  return results;
}

TEST(FunctionIds, RemovalKeepsOtherText) {
  for (const char* text :
       {"", "#", "a\n\nb", "{closure#0}", "a #2", "a #0123456g", "a #012345678", "a#01234567"})
    EXPECT_EQ(remove_function_ids(text), text);
  EXPECT_EQ(remove_function_ids("f{#1} #0123abcd at a.c:1\n  g #0000ffff"), "f{#1} at a.c:1\n  g");
  EXPECT_EQ(remove_function_ids("f" + format_function_id({1}) + '\n'), "f\n");
}

TEST(FunctionIds, OnlyAmbiguousFramesKeepTheirId) {
  using Stacks = std::vector<std::string>;
  const std::vector<std::pair<Stacks, Stacks>> table = {
      {{"f #0000000a;", "g #0000000b;"}, {"f;", "g;"}},
      {{"f #0000000a;g #0000000c;", "f #0000000b;g #0000000d;"}, {"f #0000000a;g;", "f #0000000b;g;"}},
      {{"f #0000000a at a:1;", "f #0000000b at b:1;"}, {"f #0000000a at a:1;", "f #0000000b at b:1;"}},
      {{"f #0000000a at a:1;", "f #0000000a at a:2;"}, {"f at a:1;", "f at a:2;"}},
      {{"f;", "f #0000000b;"}, {"f;", "f #0000000b;"}},
      {{"a;f #0000000a;", "b;f #0000000b;"}, {"a;f;", "b;f;"}},
      {{"a;[x+0x1] #0000000a;", "b;[x+0x1] #0000000a;"}, {"a;[x+0x1];", "b;[x+0x1];"}},
      {{"a;[x+0x1] #0000000a;", "b;[x+0x1] #0000000b;"}, {"a;[x+0x1] #0000000a;", "b;[x+0x1] #0000000b;"}}};
  for (const auto& [stacks, expected] : table) EXPECT_EQ(prune_stacks(stacks), expected);
}

TEST(FunctionIds, PruningKeepsStacksDistinctInAnyOrder) {
  const std::array names = {"f", "g", "[x+0x1]"};
  const std::array ids = {"", " #0000000a", " #0000000b"};
  const std::array locations = {";", " at a:1;"};
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::set<std::string> distinct_stacks;
    for (size_t count = 1 + random() % 30; count > 0; --count) {
      std::string stack;
      for (size_t depth = 1 + random() % 3; depth > 0; --depth)
        stack.append(names[random() % 3]).append(ids[random() % 3]).append(locations[random() % 2]);
      distinct_stacks.insert(stack);
    }
    std::vector stacks(distinct_stacks.begin(), distinct_stacks.end());
    const std::vector<std::string> pruned = prune_stacks(stacks);
    const std::set distinct_results(pruned.begin(), pruned.end());
    ASSERT_EQ(distinct_results.size(), stacks.size());
    std::ranges::shuffle(stacks, random);
    const std::vector<std::string> shuffled = prune_stacks(stacks);
    ASSERT_EQ(std::set(shuffled.begin(), shuffled.end()), distinct_results);
  }
}

}  // namespace
}  // namespace tgfs
