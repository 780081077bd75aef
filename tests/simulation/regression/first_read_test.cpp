// The read that travels with an open.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kStackSpec{.file = "stack"};

class FirstReadTest : public RaceTest {
 protected:
  size_t count_samples(uint32_t rank = 5) { return get_process(rank).reads.size(); }
};

TEST_F(FirstReadTest, OpenAndReadSampleOnceAndLaterReadsAreFresh) {
  get_outcomes(recorder_.read_group(open_group(kStackSpec)));  // Fills the content cache.
  Group& group = open_group(kStackSpec);
  EXPECT_EQ(count_samples(), 2);
  EXPECT_EQ(get_latency(recorder_.read_group(group)), 0ms);
  EXPECT_EQ(count_samples(), 2);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(count_samples(), 3);
}

TEST_F(FirstReadTest, ColdReadNeedsNoTripForItsContents) {
  const Operation& read = recorder_.read_group(open_group(kStackSpec));
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
  EXPECT_EQ(get_latency(read), 0ms);
}

TEST_F(FirstReadTest, LateReadIsFresh) {
  Group& group = open_group(kStackSpec);
  scheduler_.run_for(11ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(FirstReadTest, DelayOfTheRequestDoesNotCount) {
  GroupService& service = cluster_.get_front_end().get_group_service();
  for (const auto& [client_delay, request_delay, expected_count] :
       {std::tuple(10ms, 500ms, 1U), {11ms, 500ms, 2U}, {11ms, 0ms, 2U}, {1ms, 1100ms, 2U}}) {
    const size_t earlier_count = count_samples();
    Group& group = open_group(kStackSpec);
    scheduler_.run_for(request_delay);
    service.set_read_delay(group.handle.value(), client_delay);
    // The Checker cannot know that the call has preceded its request.
    std::optional<bool> is_complete;
    cluster_.get_daemon(kFrontEndHost).run_task([&] {
      service.read_group(group.handle.value(), [&](const Result<Report>& report) {
        is_complete = report && report->is_complete();
      });
    });
    ASSERT_TRUE(scheduler_.run_until([&] { return is_complete.has_value(); }, 1min));
    EXPECT_EQ(is_complete, true);
    EXPECT_EQ(count_samples() - earlier_count, expected_count) << client_delay.count() << " ms";
  }
}

TEST_F(FirstReadTest, DelayedRequestShowsAWriteThatOvertookIt) {
  Group& control = open_group();
  Group& group = open_group(kStackSpec);
  get_outcomes(recorder_.write_group(control));
  cluster_.get_front_end().get_group_service().set_read_delay(group.handle.value(), 1ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(FirstReadTest, ReadAfterAWriteOfAnotherGroupIsFresh) {
  Group& control = open_group();
  Group& group = open_group(kStackSpec);
  recorder_.write_group(control);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(FirstReadTest, OpenDuringAWriteTakesNoSample) {
  recorder_.write_group(open_group());
  open_group(kStackSpec);
  EXPECT_EQ(count_samples(), 0);
}

TEST_F(FirstReadTest, OtherFilesAreSampledOnlyOnRequest) {
  open_group({.file = "status"});
  EXPECT_EQ(count_samples(), 0);
  Group& group = open_group({.file = "status", .filter = "sum", .is_read_at_open = true});
  scheduler_.run_for(1s);
  EXPECT_EQ(get_latency(recorder_.read_group(group)), 0ms);
  EXPECT_EQ(count_samples(), 1);
}

TEST_F(FirstReadTest, SlowMemberDoesNotDelayTheOpenAndIsSampledOnce) {
  get_process(0).delay = 1s;
  const Operation& open = recorder_.open_group(kStackSpec);
  EXPECT_LT(get_latency(open), 40ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(*open.group)), "ok=0-15");
  EXPECT_EQ(count_samples(0), 1);
  EXPECT_EQ(count_samples(1), 1);
}

TEST_F(FirstReadTest, NodeThatRestartsBeforeItsLateResultIsNamed) {
  get_process(0).delay = 1s;
  const Operation& read = recorder_.read_group(open_group(kStackSpec));
  restart_daemon(kNode0);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
}

TEST_F(FirstReadTest, RetriedOpenCountsEachSampleOnce) {
  network_.block_route(kLeafRelay, kUpperRelay);
  const Operation& open = recorder_.open_group({.file = "status", .filter = "sum", .is_read_at_open = true});
  scheduler_.run_for(50ms);
  cluster_.crash_daemon(kLeafRelay);
  EXPECT_EQ(get_outcomes(recorder_.read_group(*wait_for_result(open).group)), "ok=0-15");
  EXPECT_EQ(count_samples(0), 1);
}

}  // namespace
}  // namespace tgfs::simulation
