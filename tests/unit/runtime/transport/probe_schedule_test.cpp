#include "runtime/transport/probe_schedule.h"

#include <gmock/gmock.h>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr LinkId kLinkCount = 32;

class ProbeScheduleTest : public testing::Test {
 protected:
  // Returns the number of probes in the next `duration`.
  size_t advance_time(Duration duration, bool should_confirm = false) {
    size_t probe_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ = std::min(schedule_.get_wakeup(), end_time);
      for (const LinkId link : schedule_.take_due_links(now_)) {
        ++probe_count;
        if (should_confirm) schedule_.record_confirmation(link, now_);
      }
    }
    return probe_count;
  }

  void begin_waits() {
    for (LinkId link = 1; link <= kLinkCount; ++link) schedule_.begin_wait(link, {}, now_);
  }

  void end_waits(LinkId count) {
    for (LinkId link = 1; link <= count; ++link) schedule_.end_wait(link, now_);
  }

  // Returns the number of probes.
  size_t run_operations(int count, Duration response_time) {
    size_t probe_count = 0;
    for (int index = 0; index < count; ++index) {
      begin_waits();
      probe_count += advance_time(response_time, /*should_confirm=*/true);
      end_waits(kLinkCount);
    }
    return probe_count;
  }

  ProbeSchedule schedule_;
  TimePoint now_{1s};
};

TEST_F(ProbeScheduleTest, FirstDelayFollowsTheResponseTime) {
  EXPECT_EQ(run_operations(50, 1ms), 0);
  EXPECT_EQ(schedule_.get_wakeup(), kNever);
  begin_waits();
  EXPECT_EQ(schedule_.get_wakeup(), now_ + ProbeSchedule::kMinInterval);
  end_waits(kLinkCount);
  run_operations(2, 25ms);
  EXPECT_LT(run_operations(100, 25ms), 100 * kLinkCount / 10);
}

TEST_F(ProbeScheduleTest, LossesDoNotRaiseTheFirstDelay) {
  run_operations(50, 1ms);
  begin_waits();
  advance_time(30ms);
  for (LinkId link = 1; link <= kLinkCount; ++link) schedule_.record_loss(link, now_);
  end_waits(kLinkCount);
  advance_time(1min);
  begin_waits();
  EXPECT_EQ(schedule_.get_wakeup(), now_ + ProbeSchedule::kMinInterval);
}

TEST_F(ProbeScheduleTest, SlowResponsesAreProbedEarlyForAWhileAfterALoss) {
  run_operations(10, 100ms);
  schedule_.record_loss(1, now_);
  EXPECT_GE(run_operations(1, 5ms), ProbeSchedule::kMaxEarlyProbeCount);
  advance_time(1min);
  EXPECT_EQ(run_operations(1, 5ms), 0);
}

TEST_F(ProbeScheduleTest, CongestionCausesFewProbesAndLeavesSomeForAStraggler) {
  constexpr int kOperationCount = 20;
  constexpr Duration kResponseTime = 140ms;
  schedule_.record_loss(1, now_);
  EXPECT_LE(run_operations(kOperationCount, kResponseTime),
            kOperationCount * (kLinkCount / ProbeSchedule::kResponsesPerProbe +
                               kResponseTime / ProbeSchedule::kRefillInterval) +
                ProbeSchedule::kMaxEarlyProbeCount);
  begin_waits();
  advance_time(kResponseTime);
  end_waits(kLinkCount - 1);
  EXPECT_GE(advance_time(80ms), 1);
}

TEST_F(ProbeScheduleTest, SteadyQueueCausesFewProbesEvenAfterALoss) {
  constexpr Duration kQueueDelay = 80ms;
  const auto run_queued_operation = [&] {
    schedule_.record_loss(1, now_);
    begin_waits();
    const size_t probe_count = advance_time(kQueueDelay);
    end_waits(kLinkCount);
    // The responses were ahead of the probes' answers in the queue.
    now_ += kQueueDelay;
    for (LinkId link = 1; link <= kLinkCount; ++link) schedule_.record_confirmation(link, now_);
    return probe_count;
  };
  EXPECT_GT(run_queued_operation(), 0);
  for (int index = 0; index < 5; ++index) run_queued_operation();
  size_t probe_count = 0;
  for (int index = 0; index < 20; ++index) probe_count += run_queued_operation();
  EXPECT_LE(probe_count, 20);
}

TEST_F(ProbeScheduleTest, LostLinksDoNotTakeTheProbesOfAnother) {
  begin_waits();
  advance_time(1s);
  schedule_.begin_wait(kLinkCount + 1, {}, now_);
  now_ += 1s;
  EXPECT_EQ(schedule_.take_due_links(now_).at(0), kLinkCount + 1);
}

TEST_F(ProbeScheduleTest, SilentHostsLeaveTheReserveToAnotherLink) {
  begin_waits();
  for (LinkId link = 1; link <= kLinkCount; ++link) schedule_.set_host_silent(link, true, now_);
  EXPECT_GT(advance_time(1s), 0);
  schedule_.begin_wait(kLinkCount + 1, {}, now_);
  int64_t probe_count = 0;
  for (const TimePoint end_time = now_ + 100ms; now_ < end_time; now_ += 1ms)
    probe_count += std::ranges::count(schedule_.take_due_links(now_), kLinkCount + 1);
  EXPECT_GE(probe_count, 6);
}

TEST_F(ProbeScheduleTest, StragglersAreProbedSoonAfterTheOtherResponses) {
  begin_waits();
  advance_time(1ms);
  end_waits(kLinkCount - 2);
  EXPECT_THAT(schedule_.take_due_links(now_ + ProbeSchedule::kMinInterval),
              testing::UnorderedElementsAre(kLinkCount - 1, kLinkCount));
}

TEST_F(ProbeScheduleTest, LongWaitForAResponsivePeerCostsProbesOnlyAfterOutput) {
  schedule_.begin_wait(1, {}, now_);
  EXPECT_THAT(advance_time(2s, /*should_confirm=*/true), testing::AllOf(testing::Gt(10), testing::Lt(20)));
  EXPECT_EQ(schedule_.get_wakeup(), kNever);
  schedule_.record_output(1, now_);
  EXPECT_EQ(advance_time(1h, /*should_confirm=*/true), 1);
}

TEST_F(ProbeScheduleTest, SilentPeerGetsOneProbeASecondInTheEnd) {
  schedule_.begin_wait(1, {}, now_);
  EXPECT_GE(advance_time(100ms), 6);
  advance_time(10s);
  EXPECT_EQ(advance_time(60s), 60);
}

TEST_F(ProbeScheduleTest, DistantPeerHasTimeToAnswer) {
  schedule_.begin_wait(1, 300ms, now_);
  EXPECT_EQ(advance_time(600ms), 0);
  EXPECT_EQ(advance_time(600ms), 1);
}

TEST_F(ProbeScheduleTest, BusyLinkThatKeepsRespondingIsRarelyProbed) {
  run_operations(50, 1ms);
  schedule_.begin_wait(1, {}, now_);
  size_t probe_count = 0;
  for (int index = 0; index < 1000; ++index) {
    schedule_.begin_wait(1, {}, now_);
    probe_count += advance_time(10ms, /*should_confirm=*/true);
    schedule_.end_wait(1, now_);
  }
  EXPECT_LT(probe_count, 100);
}

TEST_F(ProbeScheduleTest, ProbesEndWithTheLastOfOverlappingWaits) {
  schedule_.begin_wait(1, {}, now_);
  schedule_.begin_wait(1, {}, now_);
  schedule_.end_wait(1, now_);
  EXPECT_GT(advance_time(100ms), 0);
  schedule_.end_wait(1, now_);
  schedule_.end_wait(1, now_);  // As after the close of the link.
  schedule_.record_output(1, now_);
  EXPECT_EQ(schedule_.get_wakeup(), kNever);
}

}  // namespace
}  // namespace tgfs
