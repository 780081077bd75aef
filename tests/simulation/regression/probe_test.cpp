// The failure detection for peers that an operation awaits.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

using ProbeTest = RaceTest;

TEST_F(ProbeTest, FirstReadAfterANodeHangsEndsEarly) {
  Group& group = open_group();
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 1500ms);
}

TEST_F(ProbeTest, FirstReadAfterANodeHangsWithItsRelayEndsEarly) {
  Group& group = open_group();
  pause_daemon(kNode0);
  pause_daemon(kLeafRelay);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 1800ms);
}

TEST_F(ProbeTest, NodeWithASlowMemberIsAwaited) {
  Group& group = open_group();
  get_process(0).delay = 4s;
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, LongTimeoutWaitsLongerForAPausedNode) {
  Group& group = open_group({.timeout = 20s});
  pause_daemon(kNode0);
  scheduler_.schedule_after(1900ms, [this] { resume_daemon(kNode0); });
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, ShortTimeoutDoesNotGiveUpANodeForAnotherClient) {
  Group& group = open_group({.timeout = 30s});
  Group& later_group = open_group({.timeout = 30s});
  Group& short_timeout_group = open_group({.timeout = 2s});
  pause_daemon(kNode0);
  scheduler_.schedule_after(1900ms, [this] { resume_daemon(kNode0); });
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(recorder_.read_group(short_timeout_group)), "ok=2-15 timed_out=0-1");
  EXPECT_EQ(get_outcomes(recorder_.read_group(later_group)), "ok=0-15");
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
}

TEST_F(ProbeTest, NodeThatRecoversBelowHungRelaysCountsAgain) {
  Group& group = open_group();
  pause_daemon(kNode0);
  scheduler_.run_for(5s);
  pause_daemon(kLeafRelay);
  pause_daemon(kUpperRelay);
  resume_daemon(kNode0);
  for (int second = 0; second < 10; ++second) {
    scheduler_.run_for(1s);
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15") << second;
  }
}

TEST_F(ProbeTest, RelaysThatHangJustBeforeTheDeadlineCostNoMemberBesideASlowOne) {
  get_process(0).delay = 1min;
  Group& group = open_group();
  scheduler_.schedule_after(4400ms, [this] {
    pause_daemon(kLeafRelay);
    network_.block_route(kAnyHost, kUpperRelay);  // It still sends keepalives.
  });
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=1-15 timed_out=0");
}

}  // namespace
}  // namespace tgfs::simulation
