// The failure detection for peers that an operation awaits.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

using ProbeTest = RaceTest;

TEST_F(ProbeTest, LateNodeIsAwaitedForMostOfTheTimeout) {
  for (const auto& [timeout, pause] : {std::pair(1000ms, 700ms), {5s, 3900ms}, {30s, 9900ms}}) {
    Group& group = open_group({.timeout = timeout});
    pause_daemon(kNode0);
    scheduler_.schedule_after(pause, [this] { resume_daemon(kNode0); });
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15") << to_seconds(timeout);
    scheduler_.run_for(10s);
  }
}

TEST_F(ProbeTest, ShortSilenceDelaysTheNextBypassForAWhile) {
  Group& group = open_group();
  const auto is_bypassed_within = [&](Duration silence, Duration gap = 1s) {
    const uint64_t earlier_count = get_counter("front_end_hedges");
    network_.block_route(kFrontEndHost, kUpperRelay);
    const Operation& read = recorder_.read_group(group);
    scheduler_.run_for(silence);
    const bool is_bypassed = get_counter("front_end_hedges") > earlier_count;
    network_.unblock_route(kFrontEndHost, kUpperRelay);
    EXPECT_EQ(get_outcomes(read), "ok=0-15");
    scheduler_.run_for(gap);
    return is_bypassed;
  };
  EXPECT_TRUE(is_bypassed_within(90ms));
  // A simulated link's silence ends only with its next message, so the later gaps include a heartbeat.
  for (int count = 1; count < 20; ++count) EXPECT_FALSE(is_bypassed_within(90ms, /*gap=*/2s)) << count;
  for (int count = 0; count < 200; ++count) wait_for_result(recorder_.read_group(group));
  EXPECT_TRUE(is_bypassed_within(90ms));
}

TEST_F(ProbeTest, HungNodeDoesNotUseUpALongTimeout) {
  Group& group = open_group({.timeout = 1h});
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 10500ms);
}

TEST_F(ProbeTest, LongTimeoutAwaitsASilentNodeOnce) {
  Group& group = open_group({.timeout = 30s});
  network_.isolate_hosts({kNode0}, 4s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  scheduler_.run_for(10s);
  network_.isolate_hosts({kNode0}, 1min);
  for (const Duration max_latency : {6200ms, 50ms}) {
    const Operation& read = recorder_.read_group(group);
    EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
    EXPECT_LT(get_latency(read), max_latency);
  }
}

TEST_F(ProbeTest, LongTimeoutAwaitsASuspectNodeOnce) {
  Group& ordinary_group = open_group();
  Group& group = open_group({.timeout = 60s});
  pause_daemon(kNode0);
  EXPECT_EQ(get_outcomes(recorder_.read_group(ordinary_group)), "ok=2-15 timed_out=0-1");
  scheduler_.schedule_after(5s, [this] { resume_daemon(kNode0); });
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  scheduler_.run_for(10s);
  pause_daemon(kNode0);
  scheduler_.run_for(7s);
  for (const Duration max_latency : {5000ms, 50ms}) {
    const Operation& read = recorder_.read_group(group);
    EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
    EXPECT_LT(get_latency(read), max_latency);
  }
}

TEST_F(ProbeTest, StarvedNodeWithASlowMemberIsAwaited) {
  Group& group = open_group({.timeout = 60s});
  get_process(0).delay = 30s;
  for (Duration time{}; time < 30s; time += 905ms) {
    scheduler_.schedule_after(time + 1ms, [this] { pause_daemon(kNode0); });
    scheduler_.schedule_after(time + 901ms, [this] { resume_daemon(kNode0); });
  }
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, EarlyReadAfterANodeHangsEndsEarly) {
  Group& group = open_group({.skips_stragglers = true});
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 650ms);
  EXPECT_LT(get_latency(recorder_.read_group(group)), 30ms);
}

TEST_F(ProbeTest, EarlyReadAwaitsANodeWhoseLinkHasLostTheProbe) {
  Group& group = open_group({.skips_stragglers = true});
  network_.enable_probe_responses(kNode0);
  network_.isolate_hosts({kNode0}, 1s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, FrontEndReachesANodeThatItsRelayTakesForLate) {
  Group& group = open_group();
  cluster_.get_daemon(kLeafRelay).detects_silence = false;
  network_.block_route(kLeafRelay, kNode0);
  for (int count = 0; count < 8; ++count) EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, NodeThatWasPausedDoesNotDelayTheEarlyReadForAnother) {
  Group& group = open_group({.skips_stragglers = true});
  pause_daemon(kNode1);
  wait_for_result(recorder_.read_group(group));
  scheduler_.run_for(1s);
  resume_daemon(kNode1);
  scheduler_.run_for(10ms);
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 700ms);
}

TEST_F(ProbeTest, RelayIsNotLateWhileAQueueMayHoldTheProbe) {
  Group& group = open_group();
  for (int count = 0; count < 20; ++count) wait_for_result(recorder_.read_group(group));
  network_.enable_probe_responses(kUpperRelay);
  network_.block_route(kUpperRelay, kFrontEndHost);
  const Operation& read = recorder_.read_group(group);
  scheduler_.run_for(200ms);
  EXPECT_EQ(get_counter("front_end_hedges"), 0);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
  EXPECT_LT(get_latency(read), 300ms);
}

TEST_F(ProbeTest, NeedlessHedgeCausesNoFurtherOne) {
  Group& group = open_group();
  get_process(0).delay = 500ms;
  network_.block_route(kFrontEndHost, kLeafRelay);
  pause_daemon(kUpperRelay);
  const Operation& read = recorder_.read_group(group);
  ASSERT_TRUE(scheduler_.run_until([&] { return get_counter("front_end_hedges") == 1; }, 1s));
  resume_daemon(kUpperRelay);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
  EXPECT_EQ(get_counter("front_end_hedges"), 1);
}

TEST_F(ProbeTest, EarlyReadSkipsAStuckMemberButNotItsNode) {
  Group& early_group = open_group({.skips_stragglers = true});
  Group& group = open_group();
  scheduler_.run_for(1s);
  get_process(0).needs_worker = true;
  get_process(0).stuck_until = scheduler_.get_time() + 3s;
  for (int count = 0; count < 2; ++count) {
    const Operation& read = recorder_.read_group(early_group);
    EXPECT_EQ(get_outcomes(read), "ok=1-15 timed_out=0");
    EXPECT_LT(get_latency(read), 500ms);
  }
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, EarlyReadAfterANodeHangsWithItsRelayEndsEarly) {
  Group& group = open_group({.skips_stragglers = true});
  pause_daemon(kNode0);
  pause_daemon(kLeafRelay);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 800ms);
}

TEST_F(ProbeTest, EarlyReadGivesUpNoNodeForAnotherClient) {
  Group& early_group = open_group({.skips_stragglers = true});
  Group& group = open_group();
  pause_daemon(kNode0);
  scheduler_.schedule_after(3s, [this] { resume_daemon(kNode0); });
  EXPECT_EQ(get_outcomes(recorder_.read_group(early_group)), "ok=2-15 timed_out=0-1");
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(get_outcomes(recorder_.read_group(early_group)), "ok=0-15");
}

TEST_F(ProbeTest, EarlyOpenFixesTheMembershipWithoutTheStraggler) {
  network_.isolate_hosts({kNode0}, 500ms);
  const Operation& open = recorder_.open_group({.skips_stragglers = true});
  EXPECT_LT(get_latency(open), 250ms);
  const Undecided undecided = cluster_.get_front_end().get_group_service().get_undecided(*open.group->handle);
  EXPECT_EQ(undecided.missing_nodes.names, "sim0");
  ASSERT_EQ(undecided.causes.size(), 1);
  EXPECT_EQ(undecided.causes.front().error.code, EINPROGRESS);
  scheduler_.run_for(1s);
  EXPECT_EQ(get_outcomes(recorder_.write_group(*open.group)), "ok=2-15");
  EXPECT_TRUE(get_process(0).writes.empty());
}

TEST_F(ProbeTest, EarlyReadAwaitsMembersThatProgressAndANodeThatOnlyItsRelayCannotReach) {
  Group& group = open_group({.skips_stragglers = true});
  get_process(14).delay = 350ms;
  get_process(15).delay = 700ms;
  network_.block_route(kLeafRelay, kNode0);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(ProbeTest, WriteAwaitsAStragglerDespiteTheOption) {
  Group& group = open_group({.skips_stragglers = true});
  pause_daemon(kNode0);
  scheduler_.schedule_after(2s, [this] { resume_daemon(kNode0); });
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=0-15");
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

TEST_F(ProbeTest, ShortReadsAwaitAMachineThatHangsOnce) {
  Group& group = open_group({.timeout = 500ms});
  for (const HostIndex host : {kNode0, kLeafRelay, kUpperRelay}) pause_daemon(host);
  wait_for_result(recorder_.read_group(group));
  for (const TimePoint end_time = scheduler_.get_time() + 12s; scheduler_.get_time() < end_time;) {
    const Operation& read = recorder_.read_group(group);
    ASSERT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
    ASSERT_LT(get_latency(read), 350ms) << to_seconds(end_time - scheduler_.get_time());
    scheduler_.run_for(20ms);
  }
}

TEST_F(ProbeTest, PauseBeforeARequestCostsNoMemberBesideASlowOne) {
  get_process(0).delay = 1min;
  Group& group = open_group({.file = "ctl"});
  pause_daemon(kNode0);
  scheduler_.schedule_after(700ms, [this] { resume_daemon(kNode0); });
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=1-15 unknown=0");
}

TEST_F(ProbeTest, RelayThatIsCutOffFromOneNodeCostsNoMemberAndLosesThatNode) {
  Group& group = open_group();
  network_.block_route(kLeafRelay, kNode0);
  for (int count = 0; count < 40; ++count) {
    scheduler_.run_for(250ms);
    ASSERT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15") << count;
  }
  EXPECT_NE(cluster_.get_parent_host(kNode0), kLeafRelay);
  EXPECT_EQ(cluster_.get_parent_host(kNode1), kLeafRelay);
}

TEST_F(ProbeTest, NobodyKeepsConnectingToADeadDaemon) {
  cluster_.crash_daemon(kNode0);
  scheduler_.run_for(5s);
  for (const HostIndex host : {kFrontEndHost, kLeafRelay}) cluster_.get_daemon(host).take_usage();
  scheduler_.run_for(1min);
  for (const HostIndex host : {kFrontEndHost, kLeafRelay})
    EXPECT_EQ(cluster_.get_daemon(host).take_usage().new_link_count, 0) << host;
}

TEST_F(ProbeTest, DaemonsBehindAFirewallThatRejectsCountAgain) {
  for (const HostIndex host : {kFrontEndHost, kLeafRelay}) {
    cluster_.get_daemon(host).set_local_failure(Packet::Kind::kRefusal);
    for (int count = 0; count < 100; ++count) {
      cluster_.get_daemon(host).reset_random_link();
      scheduler_.run_for(50ms);
    }
    scheduler_.run_for(20s);
    cluster_.get_daemon(host).set_local_failure({});
    cluster_.wait_until_healthy(15s);
  }
}

}  // namespace
}  // namespace tgfs::simulation
