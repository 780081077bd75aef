// The filters that merge stacks by prefix, against a sequential reference.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/common/function_ids.h"
#include "base/common/lines.h"
#include "base/sets/name_set.h"
#include "fixture.h"

namespace tgfs {
namespace {

struct NodeFacts {
  RangeSet members;  // Includes descendants.
  RangeSet ending_members;
  uint64_t thread_count = 0;
};

// By the frames from the root to the node, each with its newline.
using ReferenceTree = std::map<std::string, NodeFacts>;

void add_stack(ReferenceTree& tree, std::string_view stack, uint32_t member) {
  for (size_t end = 0; (end = stack.find('\n', end) + 1) != 0;) {
    NodeFacts& node = tree[std::string(stack.substr(0, end))];
    node.members.insert(member);
    ++node.thread_count;
    if (end == stack.size()) node.ending_members.insert(member);
  }
}

uint64_t count_frame_bytes(const ReferenceTree& tree) {
  uint64_t byte_count = 0;
  for (const auto& [path, node] : tree) byte_count += split_fields(path, '\n').back().size() + 1;
  return byte_count;
}

void check_tree(const std::string& json, const ReferenceTree& expected) {
  std::vector<std::string> paths;
  std::map<std::string, uint64_t> sibling_counts;  // Of the latest child, by the parent's path.
  for (const nlohmann::json& node : nlohmann::json::parse(json)) {
    const std::string parent = node.at("parent").is_null() ? "" : paths.at(node.at("parent"));
    if (!paths.empty()) RC_ASSERT(paths.back().starts_with(parent));
    const NodeFacts& facts = expected.at(paths.emplace_back(parent + node.value("frame", "") + '\n'));
    RC_ASSERT(node.at("count").get<uint64_t>() == facts.members.size());
    RC_ASSERT(node.value("thread_count", facts.members.size()) == facts.thread_count);
    RC_ASSERT(node.value("members", "") == format_range_list(facts.ending_members));
    uint64_t& sibling_count = sibling_counts.try_emplace(parent, UINT64_MAX).first->second;
    RC_ASSERT(std::exchange(sibling_count, facts.members.size()) >= facts.members.size());
  }
  RC_ASSERT(std::set(paths.begin(), paths.end()).size() == expected.size());
  RC_ASSERT(paths.size() == expected.size());
}

// Some frames are prefixes of others, and the sizes are on both sides of the inline limits.
std::string generate_stack(std::mt19937& generator, uint32_t stack_count) {
  std::minstd_rand frames(compute_digest(std::to_string(generator() % stack_count)).low);
  std::string stack;
  for (size_t depth = 1 + frames() % 8; depth > 0; --depth)
    (stack += std::array<std::string, 4>{"f", "f1", "g", std::string(300, 'h')}[frames() % 4]) += '\n';
  return stack;
}

std::unique_ptr<Collector> collect_states(Filter& filter, const LocalRead& read, uint64_t max_bytes,
                                          std::mt19937& generator) {
  std::vector<std::string> states = read.get_node_states();
  if (generator() % 2 == 0) std::ranges::shuffle(states, generator);
  auto collector = filter.create_collector(read.get_members(), max_bytes);
  states = merge_over_random_tree(filter, std::move(states), generator).value();
  for (const std::string& state : states) RC_ASSERT(collector->add_state(state).has_value());
  read.fetch_contents(*collector);
  return collector;
}

RC_GTEST_PROP(Tree, EqualsAReferenceOfTheKeptMembers, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const uint32_t stack_count = std::array{1, 5, 300}[generator() % 3];
  Contents contents(1 + generator() % 12);
  std::vector<std::string> stacks;
  ReferenceTree whole_tree;
  for (auto& members : contents) {
    for (size_t count = std::array{0, 1, 4, 40}[generator() % 4]; count > 0; --count) {
      members.push_back(generate_stack(generator, stack_count));
      add_stack(whole_tree, members.back(), stacks.size());
      stacks.push_back(members.back());
    }
  }
  const uint64_t whole_bytes = count_frame_bytes(whole_tree);
  const uint64_t max_bytes = generator() % 2 == 0 ? whole_bytes : generator() % (whole_bytes + 1);
  const auto filter = create_filter("tree").value();
  const LocalRead read = map_contents(*filter, contents).value();
  const auto collector = collect_states(*filter, read, max_bytes, generator);
  const RangeSet omitted = collector->find_members(ContentState::kOmitted);
  RC_ASSERT(omitted.empty() == (max_bytes == whole_bytes));
  RC_ASSERT(omitted ==
            collect_states(*filter, read, max_bytes, generator)->find_members(ContentState::kOmitted));
  ReferenceTree expected;
  for (uint32_t member = 0; member < stacks.size(); ++member) {
    if (!omitted.contains(member)) add_stack(expected, stacks[member], member);
  }
  RC_ASSERT(count_frame_bytes(expected) <= max_bytes);
  check_tree(join_chunks(collector->render(Format::kJson).value()), expected);
}

std::string format_thread(size_t index, std::string_view stack) {
  std::string text = fmt::format("thread {}\n", index);
  while (!stack.empty()) text.append("  ").append(take_line(stack)).push_back('\n');
  return text;
}

// The stacks that the result must have for one member, each below the frame of its role.
using MemberStacks = std::vector<std::string>;

// Returns the content of a process with up to `max_thread_count` threads.
std::string generate_process(std::mt19937& generator, uint32_t stack_count, uint32_t max_thread_count,
                             bool has_cut, MemberStacks& stacks) {
  std::string content;
  for (size_t index = 0, count = 1 + generator() % max_thread_count; index < count; ++index) {
    std::string stack = generator() % 50 == 0 ? "" : generate_stack(generator, stack_count);
    content += format_thread(index, stack);
    if (const size_t cut = stack.find("g\n"); has_cut && cut != std::string::npos) stack.resize(cut + 2);
    stacks.push_back((index == 0 ? "[main thread]\n" : "[other threads]\n") + stack);
  }
  return content;
}

RC_GTEST_PROP(Threads, EqualAReferenceOfTheKeptMembers, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const uint32_t stack_count = std::array{1, 3, 40}[generator() % 3];
  const uint32_t max_thread_count = std::array{1, 2, 9}[generator() % 3];
  const uint32_t run_length = std::array{1, 6, 200}[generator() % 3];
  const bool has_cut = generator() % 2 == 0;
  Contents contents(1 + generator() % 16);
  std::vector<MemberStacks> members;
  std::string content;
  MemberStacks stacks;
  for (auto& node : contents) {
    for (size_t count = std::array{0, 1, 4, 8, 64, 90}[generator() % 6]; count > 0; --count) {
      if (content.empty() || generator() % run_length == 0) {
        stacks.clear();
        content = generator() % 30 == 0
                      ? "exited"
                      : generate_process(generator, stack_count, max_thread_count, has_cut, stacks);
      }
      node.push_back(content);
      members.push_back(stacks);
    }
  }
  const auto build_reference = [&members](const RangeSet& absent) {
    ReferenceTree tree;
    for (uint32_t member = 0; member < members.size(); ++member) {
      if (absent.contains(member)) continue;
      for (const std::string& stack : members[member]) add_stack(tree, stack, member);
    }
    return tree;
  };
  const uint64_t whole_bytes = count_frame_bytes(build_reference({}));
  const uint64_t max_bytes = generator() % 2 == 0 ? whole_bytes : generator() % (whole_bytes + 1);
  const auto filter = create_filter(has_cut ? "threads:cut=^g$" : "threads").value();
  const LocalRead read = map_contents(*filter, contents).value();
  const auto collector = collect_states(*filter, read, max_bytes, generator);
  RC_ASSERT(collector->count_members().value() ==
            members.size() - static_cast<size_t>(std::ranges::count(members, MemberStacks())));
  const RangeSet omitted = collector->find_members(ContentState::kOmitted);
  RC_ASSERT(omitted.empty() == (max_bytes == whole_bytes));
  const ReferenceTree expected = build_reference(omitted);
  RC_ASSERT(count_frame_bytes(expected) <= max_bytes);
  check_tree(join_chunks(collector->render(Format::kJson).value()), expected);
}

TEST(Threads, RenderTheScatteredSetsOfALargeJob) {
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Contents contents(300);
  ReferenceTree expected;
  for (uint32_t member = 0; member < 24000; ++member) {
    MemberStacks stacks;
    contents[member / 80].push_back(generate_process(generator, 3, 3, /*has_cut=*/false, stacks));
    for (const std::string& stack : stacks) add_stack(expected, stack, member);
  }
  const auto filter = create_filter("threads").value();
  const LocalRead read = map_contents(*filter, contents).value();
  EXPECT_NO_THROW(check_tree(
      join_chunks(collect_states(*filter, read, UINT64_MAX, generator)->render(Format::kJson).value()),
      expected));
}

TEST(Threads, StateGrowsWithTheStacksAndNotWithTheirCombinations) {
  constexpr size_t kThreadCount = 12;
  Contents contents(1024);
  for (uint32_t rank = 0; rank < 1 << kThreadCount; ++rank) {
    std::string& content = contents[rank / 4].emplace_back();
    for (size_t thread = 0; thread < kThreadCount; ++thread)
      content += format_thread(thread, fmt::format("{:600}\nstate_{}\n", thread, rank >> thread & 1));
  }
  const auto filter = create_filter("threads").value();
  const std::vector<std::string> states = map_contents(*filter, contents)->get_node_states();
  const std::string state =
      filter->merge_states(std::vector<std::string_view>(states.begin(), states.end())).value();
  EXPECT_LT(state.size(), 2 * kThreadCount * (4096 / 8 + 32));
}

TEST(Threads, MemberWithAMissingStackIsAbsentAndAnotherNodeCanHoldIt) {
  const std::string common = format_thread(0, std::string(600, 'a'));
  const std::string rare = common + format_thread(1, std::string(600, 'b'));
  const auto filter = create_filter("threads").value();
  const LocalRead read = map_contents(*filter, {{common, rare}, {common}, {rare}}).value();
  const auto collector = filter->create_collector(read.get_members(), UINT64_MAX);
  for (const std::string& state : read.get_node_states()) ASSERT_TRUE(collector->add_state(state));
  EXPECT_FALSE(collector->add_state(read.get_node_states()[1]));
  collector->reassign_holders(RangeSet::from_value(0));
  const std::span<ContentSlot> slots = collector->get_contents();
  ASSERT_EQ(slots.size(), 2);
  EXPECT_EQ(slots[0].holder, 1);
  EXPECT_EQ(slots[1].holder, 2);
  slots[0].bytes = {"  a\n"};
  slots[0].state = ContentState::kAvailable;
  EXPECT_EQ(format_range_list(collector->find_members(ContentState::kMissing)), "1,3");
  EXPECT_EQ(join_chunks(collector->render(Format::kText).value()),
            "       2  [main thread]\n"
            "       2  a\n"
            "            2 threads of members: 0,2\n");
}

TEST(Threads, FoldedFormatCountsThreads) {
  const std::string content =
      format_thread(0, "main\n") + format_thread(1, "work\n") + format_thread(2, "work\n");
  EXPECT_EQ(render_members("threads", {content, content, "main\n"}, Format::kFolded),
            "[main thread];main 3\n[other threads];work 4\n");
}

TEST(Tree, KeepsOnlyTheIdsThatTellSiblingsApart) {
  const auto add_header = [](std::string_view stack) {
    return fmt::format("{}{}", kFunctionIdHeader, stack);
  };
  const std::vector<std::string> stacks{add_header("main #00000001\nf #0000000a at a.c:1\ng #0000000c\n"),
                                        add_header("main #00000001\nf #0000000b at b.c:2\ng #0000000d\n"),
                                        add_header("main #00000001\n[x+0x10] #0000000e\n")};
  EXPECT_EQ(render_members("tree", stacks, Format::kFolded),
            "main;[x+0x10] #0000000e 1\nmain;f #0000000a at a.c:1;g 1\nmain;f #0000000b at b.c:2;g 1\n");
}

}  // namespace
}  // namespace tgfs
