// Properties of merging and collecting states.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "fixture.h"

namespace tgfs {
namespace {

const std::vector<std::string> kBuiltinFilters{"classes",
                                               "classes:field=x",
                                               "tree",
                                               "tree:cut=1$",
                                               "threads",
                                               "threads:cut=1$",
                                               "sum:field=x",
                                               "min:field=x",
                                               "max:field=x",
                                               "stats:field=x",
                                               "histogram:field=x",
                                               "histogram:field=x:buckets=2",
                                               "top:field=x:k=7:fields=y",
                                               "count",
                                               "count:pattern=1",
                                               "grep:pattern=[12]",
                                               "concat"};

// Returns the content number `index`, with a field `x`, in sizes on both sides of the inline limits.
std::string generate_content(uint32_t index, uint32_t exponent_range) {
  std::minstd_rand generator(compute_digest(std::to_string(index)).low);
  if (generator() % 16 == 0) return "exited";
  const int mantissa = static_cast<int>(generator() % 2000) - 500;
  const int exponent = static_cast<int>(generator() % exponent_range) - static_cast<int>(exponent_range / 2);
  return fmt::format("main\nf{}\nx: {}e{}\ny: {}\n{}", index % 3, mantissa, exponent, index,
                     std::string(generator() % 3 * 100, 'z'));
}

// Varies the node sizes, class count and run length, so that every label encoding occurs.
Contents generate_contents(std::mt19937& generator) {
  const uint32_t class_count = std::array{1, 3, 40, 2000}[generator() % 4];
  const uint32_t exponent_range = std::array{1, 4, 700}[generator() % 3];
  const uint32_t max_run_length = std::array{1, 8, 400}[generator() % 3];
  Contents contents(1 + generator() % 24);
  std::string content = generate_content(0, exponent_range);
  for (auto& members : contents) {
    const uint32_t run_length = 1 + generator() % max_run_length;
    for (size_t count = std::array{0, 1, 3, 32, 150}[generator() % 5]; count > 0; --count) {
      if (generator() % run_length == 0)
        content = generate_content(generator() % class_count, exponent_range);
      members.push_back(content);
    }
  }
  return contents;
}

std::vector<std::string> shuffle_and_merge(Filter& filter, std::vector<std::string> states,
                                           std::mt19937& generator) {
  if (generator() % 2 == 0) std::ranges::shuffle(states, generator);
  return merge_over_random_tree(filter, std::move(states), generator).value();
}

RC_GTEST_PROP(Merge, AnyTreeEqualsTheSequence, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const Contents contents = generate_contents(generator);
  std::vector<std::string> filters = kBuiltinFilters;
  filters.emplace_back("deep:depth=3:cut=1$");
  for (const std::string& options : filters) {
    RC_LOG() << options << '\n';
    const auto filter = create_filter(options).value();
    const LocalRead read = map_contents(*filter, contents).value();
    const auto roots = shuffle_and_merge(*filter, read.get_node_states(), generator);
    const Format format = generator() % 2 == 0 ? Format::kJson : Format::kText;
    RC_ASSERT(read.render_states(roots, format).value() ==
              read.render_states(read.get_node_states(), format).value());
  }
}

RC_GTEST_PROP(Merge, TrialRenderingChangesNoResult, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const Contents contents = generate_contents(generator);
  for (const char* options : {"classes", "tree", "threads", "concat"}) {
    const auto filter = create_filter(options).value();
    const LocalRead read = map_contents(*filter, contents).value();
    Format format = std::array{Format::kText, Format::kJson, Format::kFolded}[generator() % 3];
    if (!filter->supports_format(format)) format = Format::kText;
    const auto collector = filter->create_collector(read.get_members(), GroupOptions().max_bytes);
    const size_t trial_index = generator() % contents.size();
    for (size_t index = 0; index < contents.size(); ++index) {
      RC_ASSERT(collector->add_state(read.get_node_states()[index]).has_value());
      if (index != trial_index) continue;
      if (generator() % 2 == 0) read.fetch_contents(*collector);
      MemoryReservation memory(get_process_budget());
      collector->run_trial_rendering(format, memory, /*is_canceled=*/generator() % 4 == 0);
    }
    read.fetch_contents(*collector);
    RC_ASSERT(join_chunks(collector->render(format).value()) ==
              read.render_states(read.get_node_states(), format).value());
  }
}

RC_GTEST_PROP(Merge, ClassesEqualAReferenceWhenNodesAreAbsent, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const auto filter = create_filter("classes:field=y").value();
  const LocalRead read = map_contents(*filter, generate_contents(generator)).value();
  std::vector<std::string> states;
  std::map<std::string_view, RangeSet> members_by_content;
  for (NodeId node = 0; node < read.get_nodes().size(); ++node) {
    if (generator() % 5 == 0) continue;
    states.push_back(read.get_node_states()[node]);
    for (uint32_t index = read.get_members().offsets[node];
         const Result<Bytes>& member : read.get_nodes()[node]) {
      if (member) members_by_content[member->view].insert(index);
      ++index;
    }
  }
  std::map<std::pair<int64_t, uint64_t>, std::string> sorted_classes;
  for (const auto& [content, members] : members_by_content) {
    sorted_classes[{-members.size(), members.front()}] =
        fmt::format("{} member{}: {}\n    {}\n", members.size(), members.size() == 1 ? "" : "s",
                    read.get_members().names.format_names(members), content);
  }
  std::string expected;
  for (const auto& [key, text] : sorted_classes) expected += text;
  RC_ASSERT(read.render_states(shuffle_and_merge(*filter, states, generator), Format::kText).value() ==
            expected);
}

RC_GTEST_PROP(Merge, ARefusedStateLeavesTheCollectorUnchanged, (uint32_t seed)) {
  std::mt19937 generator(seed);
  const Contents contents = generate_contents(generator);
  for (const std::string& options : kBuiltinFilters) {
    const auto filter = create_filter(options).value();
    const LocalRead read = map_contents(*filter, contents).value();
    std::string state = read.get_node_states()[0];
    state[generator() % state.size()] = static_cast<char>(generator());
    if (generator() % 4 == 0) state.resize(generator() % state.size());
    const auto merged =
        filter->merge_states(std::array<std::string_view, 2>{state, read.get_node_states().back()});
    if (!merged) RC_ASSERT(merged.error().code == EBADMSG);
    const auto collector = filter->create_collector(read.get_members(), UINT64_MAX);
    const Status status = collector->add_state(state);
    const auto chunks = collector->render(Format::kJson);
    if (status) continue;
    RC_ASSERT(status.error().code == EBADMSG);
    RC_ASSERT(collector->get_contents().empty());
    RC_ASSERT(std::string(chunks.value().at(0).view) == read.render_states({}, Format::kJson).value());
  }
}

size_t measure_merged_size(const std::function<uint32_t(uint32_t rank)>& get_class) {
  Contents contents(800);
  for (uint32_t rank = 0; rank < 25600; ++rank)
    contents[rank / 32].push_back(fmt::format("{:600}", get_class(rank)));
  const auto filter = create_filter("classes").value();
  const std::vector<std::string> states = map_contents(*filter, contents)->get_node_states();
  return filter->merge_states(std::vector<std::string_view>(states.begin(), states.end())).value().size();
}

TEST(ClassState, SizeFollowsTheAnswer) {
  EXPECT_LT(measure_merged_size([](uint32_t rank) { return rank * 7 % 40; }), 25600 * 6 / 8 + 1000);
  EXPECT_LT(measure_merged_size([](uint32_t rank) { return rank / 650; }), 1000);
}

class Collecting : public testing::Test {
 protected:
  void collect_contents(const std::string& options, uint64_t max_bytes) {
    const std::string common(600, 'a');
    const std::string rare(600, 'b');
    filter_ = create_filter(options).value();
    read_ = map_contents(*filter_, {{common, rare, "c"}, {common}, {common, common}}).value();
    collector_ = filter_->create_collector(read_->get_members(), max_bytes);
    for (const std::string& state : read_->get_node_states()) ASSERT_TRUE(collector_->add_state(state));
  }

  std::string find_members(ContentState state) { return format_range_list(collector_->find_members(state)); }

  std::shared_ptr<Filter> filter_;
  std::optional<LocalRead> read_;
  std::unique_ptr<Collector> collector_;
};

TEST_F(Collecting, ReassignsHoldersAndFindsMembers) {
  collect_contents("classes", UINT64_MAX);
  const std::span<ContentSlot> slots = collector_->get_contents();
  ASSERT_EQ(slots.size(), 3);
  EXPECT_EQ(slots[0].member_count, 4);
  EXPECT_EQ(slots[2].bytes.view, "c");
  collector_->reassign_holders(RangeSet::from_range(0, 2));
  EXPECT_EQ(slots[0].holder, 2);
  EXPECT_EQ(slots[1].holder, kNoNode);
  slots[0].state = ContentState::kOmitted;
  EXPECT_EQ(find_members(ContentState::kOmitted), "0,3-5");
  EXPECT_EQ(find_members(ContentState::kMissing), "1");
  EXPECT_EQ(collector_->render(Format::kText).value().at(0).view, "1 member: 2\n    c\n");
}

TEST_F(Collecting, RefusesASecondStateOfOneNode) {
  collect_contents("classes", UINT64_MAX);
  EXPECT_FALSE(collector_->add_state(read_->get_node_states()[1]));
  EXPECT_EQ(collector_->get_contents()[0].member_count, 4);
}

TEST_F(Collecting, ConcatCountsEachCopyTowardMaxBytes) {
  collect_contents("concat", 2500);
  read_->fetch_contents(*collector_);
  EXPECT_EQ(find_members(ContentState::kOmitted), "5");
  EXPECT_THAT(std::string(collector_->render(Format::kText).value().at(0).view),
              AllOf(testing::HasSubstr("member 4"), Not(testing::HasSubstr("member 5"))));
}

}  // namespace
}  // namespace tgfs
