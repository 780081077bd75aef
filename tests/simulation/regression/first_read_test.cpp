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
