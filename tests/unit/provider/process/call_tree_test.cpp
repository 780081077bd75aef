#include "provider/process/profile/call_tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using evidence::TimeUse;

// A frame with ` at ` is one of Python.
unwind::Stack make_stack(std::string_view frames) {
  unwind::Stack stack{.is_complete = true};
  for (const std::string_view frame : split_fields(frames, ';')) {
    const size_t size = frame.find(" at ");
    stack.frames.push_back({.text = std::string(frame.substr(0, size)),
                            .source_text = std::string(size == std::string_view::npos ? "" : frame)});
  }
  return stack;
}

struct Profile {
  std::map<std::string, double, std::less<>> seconds;  // By stack.
  evidence::TimeShares shares{};
};

// Each of 100 intervals of 100 ms has `times`, and one sample of `state` for each of `stacks`.
Profile record_profile(const IntervalTimes& times, ThreadState state,
                       std::initializer_list<const char*> stacks) {
  CallTree tree;
  for (int interval = 0; interval < 100; ++interval) {
    for (const char* stack : stacks) tree.add_sample(state, make_stack(stack), 100ms / stacks.size());
    tree.finish_interval(times);
  }
  AnswerCache answers;
  QueryContext queries(answers);
  const std::string text = tree.copy_samples().value().format_profile(queries);
  Profile profile;
  for (const std::string_view line : split_fields(text, '\n')) {
    const size_t space = line.rfind(' ');
    if (const auto shares = evidence::parse_time_shares(line)) profile.shares = *shares;
    if (!line.starts_with('#'))
      profile.seconds[std::string(line.substr(0, space))] =
          static_cast<double>(parse_leading_number(line.substr(space + 1))) / 1e6;
  }
  return profile;
}

int get_permille(const Profile& profile, TimeUse use) { return profile.shares[3][static_cast<size_t>(use)]; }

TEST(CallTreeTest, TimeWithoutSamplesGoesToItsRemainder) {
  Profile profile = record_profile({.running = 100ms, .kernel = 60ms, .dropped = 10ms}, ThreadState::kRunning,
                                   {"main;compute"});
  EXPECT_NEAR(profile.seconds["main;compute"], 3, 0.01);
  EXPECT_NEAR(profile.seconds["[in the kernel]"], 6, 0.01);
  EXPECT_NEAR(profile.seconds["[not sampled]"], 1, 0.01);
  EXPECT_NEAR(get_permille(profile, TimeUse::kWork), 1000, 2);
}

TEST(CallTreeTest, MissedSleepIsNotAddedToAnother) {
  Profile profile =
      record_profile({.blocked = 100ms}, ThreadState::kBlocked, {"main;nanosleep", "[not sampled]"});
  EXPECT_NEAR(profile.seconds["main;nanosleep"], 5, 0.01);
  EXPECT_NEAR(profile.seconds["[not sampled]"], 5, 0.01);
  EXPECT_EQ(get_permille(profile, TimeUse::kWork), 0);
}

TEST(CallTreeTest, LineOfPythonThatPollsIsAWait) {
  const Profile profile = record_profile(
      {.running = 100ms}, ThreadState::kRunning,
      {"step at a.py:3", "step at a.py:4", "step at a.py:4;binding", "step at a.py:4;binding;PMPI_Test"});
  EXPECT_NEAR(get_permille(profile, TimeUse::kWork), 250, 2);
  EXPECT_NEAR(get_permille(profile, TimeUse::kCommunication), 750, 2);
}

TEST(CallTreeTest, TreeBeyondTheBudgetKeepsItsTime) {
  CallTree tree;
  {
    MemoryReservation other_memory(get_process_budget());
    other_memory.force_size(get_process_budget()->get_limit_bytes());
    for (int index = 0; index < 1000; ++index) {
      tree.add_sample(ThreadState::kRunning, make_stack(fmt::format("main;visit_{};leaf", index)), 10ms);
      tree.finish_interval({.running = 10ms});
    }
    EXPECT_FALSE(tree.copy_samples());
  }
  AnswerCache answers;
  QueryContext queries(answers);
  const std::string text = tree.format_profile(queries);
  EXPECT_THAT(text, testing::HasSubstr("main;visit_0;leaf "));
  EXPECT_THAT(text, testing::ContainsRegex(R"(\[omitted frames\] 9[0-9]{6})"));
}

}  // namespace
}  // namespace tgfs::process
