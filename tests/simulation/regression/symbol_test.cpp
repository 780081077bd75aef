// One resolver for the whole session, under the faults of resolvers and relays.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "simulator/cluster.h"

namespace tgfs::simulation {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class SymbolTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 64;
  static constexpr uint32_t kRankCount = 2 * kNodeCount;
  static constexpr uint32_t kClassCount = 3;

  void SetUp() override { cluster_.launch(); }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  void start_read(const std::string& options = "", const std::string& ranks = "all") {
    GroupService& service = cluster_.get_front_end().get_group_service();
    report_.reset();
    service.open_group(
        parse_path("jobs/sim/@" + ranks + ":format=json:filter=classes" + options + "/stack").value(),
        OpenMode::kRead, [this, &service](const Result<GroupHandle>& handle) {
          if (!handle) return void(report_ = forward_error(handle));
          start_time_ = scheduler_.get_time();
          service.read_group(*handle, [this](Result<Report> report) { report_ = std::move(report); });
        });
  }

  // Waits for the read, and returns its classes by the end of their last frames, such as "quality_3".
  std::vector<std::string> finish_read() {
    EXPECT_TRUE(scheduler_.run_until([&] { return report_.has_value(); }, 2min));
    latency_ = scheduler_.get_time() - start_time_;
    const auto result = nlohmann::json::parse(join_chunks(report_->value().content.render_chunks()));
    std::vector<std::string> frames;
    member_count_ = 0;
    errors_ = result.at("errors");
    for (const auto& content_class : result.at("result")) {
      const std::string content = content_class.at("content");
      member_count_ += content_class.at("count").get<uint32_t>();
      frames.push_back(content.ends_with(SymbolModel::kUnnamedFrame)
                           ? "unnamed"
                           : content.substr(content.rfind("quality"), 9));
    }
    return frames;
  }
  std::vector<std::string> read_frames(const std::string& options = "", const std::string& ranks = "all") {
    start_read(options, ranks);
    return finish_read();
  }
  bool is_complete() const { return report_.value().value().is_complete(); }
  static std::vector<std::string> repeat_frame(const std::string& frame) { return {kClassCount, frame}; }

  void change_executables(const std::function<void(NodeExecutable&)>& change) {
    for (uint32_t node = 0; node < kNodeCount; ++node) change(symbols_.get_executable(node));
  }
  // Starts a cold read, and returns the host of the first resolver, which is still reading.
  HostIndex start_read_until_resolving() {
    change_executables(
        [&](NodeExecutable& executable) { executable.stuck_until = scheduler_.get_time() + 200ms; });
    start_read();
    EXPECT_TRUE(scheduler_.run_until([&] { return !symbols_.list_resolvers().empty(); }, 1s));
    return cluster_.get_node_host(symbols_.list_resolvers().front());
  }
  uint64_t get_counter(const std::string& name) {
    const Counters counters = cluster_.get_front_end().get_counters();
    return std::ranges::find(counters, name, &Counters::value_type::first)->second;
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_,
                   {.model = {.node_count = kNodeCount,
                              .rank_count = kRankCount,
                              .class_count = kClassCount,
                              .has_symbols = true},
                    .relay_count = 20,
                    .fan_out = 4,
                    .has_preferred_parents = true}};
  SymbolModel& symbols_ = cluster_.get_model().get_symbols();
  std::optional<Result<Report>> report_;
  TimePoint start_time_;
  Duration latency_{};
  uint32_t member_count_ = 0;
  nlohmann::json errors_;
};

TEST_F(SymbolTest, OneNodeAnswersEachQuestionOnceAndAWarmReadAsksNothing) {
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount);
  ASSERT_THAT(symbols_.list_resolvers(), SizeIs(1));
  EXPECT_EQ(symbols_.get_executable(symbols_.list_resolvers().front()).answered_count, kClassCount);
  // Each of the 4 children sends at most one message for each question and for each of the first holders.
  const uint64_t request_count = get_counter("symbol_requests");
  EXPECT_LE(request_count, 4 * (kClassCount + 4));
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_EQ(get_counter("symbol_requests"), request_count);
}

TEST_F(SymbolTest, RelayAnswersARestartedNodeFromItsCache) {
  read_frames();
  const uint64_t request_count = get_counter("symbol_requests");
  cluster_.crash_daemon(cluster_.get_node_host(9));
  cluster_.start_daemon(cluster_.get_node_host(9));
  cluster_.wait_until_healthy(2s);
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_EQ(get_counter("symbol_requests"), request_count);
}

TEST_F(SymbolTest, AnotherNodeReplacesACrashedResolver) {
  cluster_.crash_daemon(start_read_until_resolving());
  EXPECT_EQ(finish_read(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount - 2);
  EXPECT_LT(latency_, 500ms);
}

TEST_F(SymbolTest, AnotherNodeReplacesAPausedResolver) {
  cluster_.get_daemon(start_read_until_resolving()).pause();
  EXPECT_EQ(finish_read(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount - 2);
}

TEST_F(SymbolTest, AnotherNodeReplacesAChosenResolverWhoseFileHangs) {
  read_frames();
  symbols_.get_executable(symbols_.list_resolvers().front()).stuck_until = scheduler_.get_time() + 1h;
  cluster_.get_model().change_stacks();
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount);
  EXPECT_LT(latency_, 1s);
}

TEST_F(SymbolTest, QuestionsGoAroundAFailedRelay) {
  const HostIndex leaf_relay = cluster_.get_parent_host(start_read_until_resolving());
  cluster_.get_daemon(cluster_.get_parent_host(leaf_relay)).pause();
  cluster_.crash_daemon(leaf_relay);
  EXPECT_EQ(finish_read(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount);
  EXPECT_LT(latency_, 2s);
}

TEST_F(SymbolTest, SlowResolverIsNotDuplicated) {
  change_executables([&](NodeExecutable& executable) {
    executable = {.stuck_until = scheduler_.get_time() + 3s, .has_progress = true};
  });
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_THAT(symbols_.list_resolvers(), SizeIs(1));
}

TEST_F(SymbolTest, ResolverMayBeSlowForAsLongAsTheTimeout) {
  change_executables([&](NodeExecutable& executable) {
    executable = {.stuck_until = scheduler_.get_time() + 50s, .has_progress = true};
  });
  EXPECT_EQ(read_frames(":timeout=60s"), repeat_frame("quality_3"));
}

TEST_F(SymbolTest, FileThatHangsEverywhereSoonDelaysNoRead) {
  change_executables(
      [&](NodeExecutable& executable) { executable.stuck_until = scheduler_.get_time() + 1h; });
  for (int index = 0; index < 3; ++index) EXPECT_EQ(read_frames(), repeat_frame("unnamed"));
  EXPECT_EQ(member_count_, kRankCount);
  EXPECT_FALSE(is_complete());
  EXPECT_EQ(errors_.at(0).at("members"), "0-127");
  EXPECT_LT(latency_, 1s);
  EXPECT_THAT(symbols_.list_resolvers(), SizeIs(8));
}

TEST_F(SymbolTest, FindsTheOnlyNodeThatHasTheFile) {
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutFile; });
  symbols_.get_executable(37).quality = AnswerQuality::kFull;
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
}

TEST_F(SymbolTest, FewNodesReadAFileWithoutDebugFile) {
  change_executables(
      [](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutDebugFile; });
  EXPECT_EQ(read_frames(), repeat_frame("quality_2"));
  EXPECT_THAT(symbols_.list_resolvers(), SizeIs(4));
  EXPECT_TRUE(is_complete());
  const uint64_t request_count = get_counter("symbol_requests");
  EXPECT_EQ(read_frames(), repeat_frame("quality_2"));
  EXPECT_EQ(get_counter("symbol_requests"), request_count);
}

TEST_F(SymbolTest, DebugFileOnOneNodeMakesOneReadPartialAndServesTheNext) {
  change_executables(
      [](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutDebugFile; });
  EXPECT_EQ(read_frames("", "0-15"), repeat_frame("quality_2"));
  symbols_.get_executable(37).quality = AnswerQuality::kFull;
  read_frames();
  EXPECT_FALSE(is_complete());
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_TRUE(is_complete());
}

TEST_F(SymbolTest, DebugFileThatAppearsLaterIsUsed) {
  change_executables(
      [](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutDebugFile; });
  EXPECT_EQ(read_frames(), repeat_frame("quality_2"));
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kFull; });
  scheduler_.run_for(3s);
  for (int index = 0; index < 2; ++index) {
    const size_t class_count = read_frames().size();
    EXPECT_TRUE(class_count == kClassCount || !is_complete());
    scheduler_.run_for(100ms);
  }
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_TRUE(is_complete());
}

TEST_F(SymbolTest, HungSearchForADebugFileLeavesOnlyItsNodeUndecided) {
  change_executables(
      [](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutDebugFile; });
  symbols_.get_executable(37).stuck_until = scheduler_.get_time() + 1min;
  for (int index = 0; index < 2; ++index) EXPECT_EQ(read_frames(), repeat_frame("quality_2"));
  EXPECT_LT(latency_, 1s);
  ASSERT_THAT(errors_, SizeIs(1));
  EXPECT_EQ(NameSet::parse(errors_[0].value("members", "")).value().expand().size(), 2);
  scheduler_.run_for(1min);
  read_frames();
  EXPECT_TRUE(is_complete());
}

TEST_F(SymbolTest, AnswerWithoutTheFileIsUndecidedAndNotFinal) {
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kWithoutFile; });
  EXPECT_EQ(read_frames(), repeat_frame("quality_1"));
  EXPECT_FALSE(is_complete());
  symbols_.get_executable(37).quality = AnswerQuality::kFull;
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_TRUE(is_complete());
}

TEST_F(SymbolTest, FunctionsOfTwoFilesDoNotShareALabel) {
  symbols_.get_executable(37).version = "rebuilt";
  EXPECT_THAT(read_frames(), SizeIs(kClassCount + 2));
  EXPECT_TRUE(is_complete());
}

TEST_F(SymbolTest, NodeWithoutTheAnswersThatOthersHaveCachedIsUndecided) {
  read_frames("", "0-15");
  change_executables(
      [&](NodeExecutable& executable) { executable.stuck_until = scheduler_.get_time() + 1h; });
  symbols_.get_executable(37).version = "copy";
  EXPECT_THAT(read_frames(), testing::Contains("unnamed"));
  EXPECT_EQ(member_count_, kRankCount);
  EXPECT_FALSE(is_complete());
}

TEST_F(SymbolTest, ReadDoesNotWaitIfNoNodeCanAnswerAndALaterReadTriesAgain) {
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kNone; });
  EXPECT_EQ(read_frames(), repeat_frame("unnamed"));
  EXPECT_LT(latency_, 1s);
  EXPECT_FALSE(is_complete());
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kFull; });
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
}

TEST_F(SymbolTest, ProvisionalAnswersAreNotCached) {
  change_executables([](NodeExecutable& executable) {
    executable = {AnswerQuality::kWithoutDebugFile, true};
  });
  EXPECT_EQ(read_frames(), repeat_frame("quality_2"));
  change_executables([](NodeExecutable& executable) { executable.quality = AnswerQuality::kFull; });
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_THAT(symbols_.list_resolvers(), SizeIs(1));
}

TEST_F(SymbolTest, HungMemberCostsNoOtherItsNames) {
  cluster_.get_model().get_latest_process(0).delay = 1h;
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount - 1);
}

TEST_F(SymbolTest, WhereIsUndecidedWithoutNames) {
  change_executables(
      [&](NodeExecutable& executable) { executable.stuck_until = scheduler_.get_time() + 1h; });
  for (int index = 0; index < 3; ++index) {
    start_read(":where=stack~function");
    ASSERT_TRUE(scheduler_.run_until([&] { return report_.has_value(); }, 1min));
    ASSERT_FALSE(report_->has_value());
    EXPECT_THAT(report_->error().message, HasSubstr("had read the symbols by the deadline"));
  }
}

class SymbolDeadlineTest : public SymbolTest, public testing::WithParamInterface<int> {};

// The nodes' deadlines, near 830 ms, differ with their depth and their links.
TEST_P(SymbolDeadlineTest, AnswerNearTheDeadlineSplitsNoClass) {
  change_executables([&](NodeExecutable& executable) {
    executable = {.stuck_until = scheduler_.get_time() + GetParam() * 1ms, .has_progress = true};
  });
  // Each class has its own question, and two batches of answers can fall on both sides of the cutoff.
  const std::vector<std::string> frames = read_frames(":timeout=1s");
  EXPECT_EQ(frames.size(), kClassCount);
  EXPECT_THAT(frames, testing::Each(testing::AnyOf("quality_3", "unnamed")));
  EXPECT_EQ(is_complete(), frames == repeat_frame("quality_3"));
  EXPECT_EQ(member_count_, kRankCount);
  scheduler_.run_for(200ms);
  EXPECT_EQ(read_frames(), repeat_frame("quality_3"));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SymbolDeadlineTest, testing::Range(760, 900, 4));

}  // namespace
}  // namespace tgfs::simulation
