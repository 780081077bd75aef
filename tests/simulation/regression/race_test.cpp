#include <gtest/gtest-spi.h>

#include "race_fixture.h"
#include "simulator/fault_injector.h"
#include "simulator/random_run.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kSumSpec{.file = "status", .filter = "sum"};

TEST(SimulatorTest, ReplaysASeedAndReachesEveryOutcome) {
  std::set<std::string> count_names;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const auto counts = run_seed(seed, /*is_tracing=*/false).counts;
    EXPECT_EQ(run_seed(seed, /*is_tracing=*/false).counts, counts) << seed;
    for (const auto& [name, count] : counts) count_names.insert(name);
  }
  for (const char* outcome : {"ok", "failed", "timed_out", "unknown", "omitted"})
    EXPECT_TRUE(count_names.contains(outcome)) << outcome;
}

// Membership.

TEST_F(RaceTest, RepeatedOpenReturnsTheFirstExpansion) {
  network_.block_route(kLeafRelay, kUpperRelay);
  const Operation& open = recorder_.open_group({});
  scheduler_.run_for(50ms);
  model_.spawn_process(0, 0);
  cluster_.crash_daemon(kLeafRelay);
  EXPECT_EQ(get_outcomes(recorder_.write_group(*wait_for_result(open).group)), "failed=0 ok=1-15");
  EXPECT_TRUE(get_process(0).writes.empty());
}

TEST_F(RaceTest, NodeThatAnswersAnOpenTooLateGetsNoWrite) {
  network_.block_route(kNode0, kAnyHost);
  Group& group = open_group({.timeout = 400ms});
  network_.unblock_route(kNode0, kAnyHost);
  scheduler_.run_for(1s);
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=2-15");
  EXPECT_TRUE(get_process(0).writes.empty());
}

TEST_F(RaceTest, MembersOfARestartedNodeFail) {
  Group& group = open_group();
  restart_daemon(kNode0);
  cluster_.wait_until_healthy(1s);
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "failed=0-1 ok=2-15");
  EXPECT_EQ(get_outcomes(recorder_.write_group(open_group())), "ok=0-15");
}

TEST_F(RaceTest, FailureOfAReplacedNodeServerIsNoEvidenceAboutItsSuccessor) {
  Group& group = open_group();
  pause_daemon(kNode0);
  pause_daemon(kLeafRelay);
  const Operation& read = recorder_.read_group(group);
  scheduler_.run_for(500ms);
  cluster_.replace_daemon(kNode0);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_EQ(get_outcomes(recorder_.read_group(open_group())), "ok=0-15");
}

TEST_F(RaceTest, PausedNodeKeepsOpenGroupsAndReleasesClosedOnes) {
  Group& kept_group = open_group();
  Group& closed_group = open_group();
  pause_daemon(kNode0);
  recorder_.close_group(closed_group);
  scheduler_.run_for(1min);
  resume_daemon(kNode0);
  cluster_.wait_until_healthy(2s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(kept_group)), "ok=0-15");
  EXPECT_EQ(model_.get_pin_count(), 16);
}

TEST_F(RaceTest, RankThatMovesDuringAnOpenIsAmbiguous) {
  pause_daemon(kNode1);
  const Operation& open = recorder_.open_group({.file = "", .ranks = {0, 4}});
  scheduler_.run_for(50ms);
  model_.spawn_process(1, 0);
  resume_daemon(kNode1);
  const Group& group = *wait_for_result(open).group;
  EXPECT_EQ(get_outcomes(recorder_.write_group(recorder_.open_subgroup(group, {}))), "ok=1-3");
  EXPECT_EQ(get_outcomes(recorder_.write_group(recorder_.open_subgroup(group, {.ranks = {0, 3}}))), "ok=1-2");
  EXPECT_TRUE(get_process(0).writes.empty());
}

TEST_F(RaceTest, RankThatMovedDuringAnOpenIsAMemberWhileItsOldNodeIsMissing) {
  pause_daemon(kNode1);
  const Operation& open = recorder_.open_group({});
  scheduler_.run_for(50ms);
  model_.spawn_process(1, 0);
  resume_daemon(kNode1);
  wait_for_result(open);
  pause_daemon(kNode0);
  // A known issue: the front end cannot tell the move from a second process with that rank.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_outcomes(recorder_.read_group(open_group())), "ok=0,2-15"),
                          "ok=2-15");
  resume_daemon(kNode0);
  scheduler_.run_for(3s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(open_group())), "ok=0-15");
  pause_daemon(kNode0);
  EXPECT_EQ(get_outcomes(recorder_.read_group(open_group())), "ok=0,2-15");
}

// Counted once.

TEST_F(RaceTest, MergedReplyThatOverlapsAHedgedReplyIsDiscarded) {
  Group& group = open_group(kSumSpec);
  pause_daemon(kLeafRelay);
  network_.block_route(kUpperRelay, kNode1);
  const Operation& read = recorder_.read_group(group);
  scheduler_.run_for(500ms);
  resume_daemon(kLeafRelay);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
}

TEST_F(RaceTest, RelayCrashAfterAPartialMergeAndAnotherDuringTheRetry) {
  Group& group = open_group(kSumSpec);
  pause_daemon(kNode1);
  const Operation& read = recorder_.read_group(group);
  scheduler_.run_for(150ms);
  cluster_.crash_daemon(kLeafRelay);
  scheduler_.run_for(10ms);
  cluster_.crash_daemon(kUpperRelay);
  resume_daemon(kNode1);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
}

// Relay failures.

TEST_F(RaceTest, PausedRelayCostsOneHedgeDelay) {
  Group& group = open_group();
  pause_daemon(kLeafRelay);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
  EXPECT_LT(get_latency(read), 300ms);
  EXPECT_LT(get_latency(recorder_.read_group(group)), 10ms);
}

TEST_F(RaceTest, HedgeDelayFollowsTheMeasuredLateness) {
  Group& group = open_group();
  const auto read_with_pause = [&](Duration duration) {
    pause_daemon(kLeafRelay);
    scheduler_.schedule_after(duration, [this] { resume_daemon(kLeafRelay); });
    const Duration latency = get_latency(recorder_.read_group(group));
    scheduler_.run_for(duration);
    return latency;
  };
  for (int count = 0; count < 10; ++count) read_with_pause(1ms);
  EXPECT_LT(read_with_pause(300ms), 110ms);
  // Relays that become slower are awaited, up to the hedge delay.
  for (const Duration duration : {90ms, 120ms, 160ms, 220ms}) EXPECT_GE(read_with_pause(duration), duration);
  EXPECT_LT(read_with_pause(400ms), 260ms);
}

TEST_F(RaceTest, RestartedRelayIsUsedAgain) {
  cluster_.crash_daemon(kLeafRelay);
  scheduler_.run_for(1s);
  EXPECT_NE(cluster_.get_parent_host(kNode0), kLeafRelay);
  cluster_.start_daemon(kLeafRelay);
  cluster_.wait_until_healthy(1s);
  EXPECT_EQ(cluster_.get_parent_host(kNode0), kLeafRelay);
}

TEST_F(RaceTest, RelayCutOffInOneDirectionCostsNoMember) {
  Group& group = open_group();
  for (const auto& route : {std::pair(kAnyHost, kLeafRelay), std::pair(kLeafRelay, kAnyHost)}) {
    network_.block_route(route.first, route.second);
    scheduler_.schedule_after(6s, [this, route] { network_.unblock_route(route.first, route.second); });
    for (const TimePoint end_time = scheduler_.get_time() + 10s; scheduler_.get_time() < end_time;) {
      ASSERT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
      scheduler_.run_for(20ms);
    }
  }
}

TEST_F(RaceTest, NodeIsNotDownAfterConsecutiveResets) {
  Group& group = open_group();
  scheduler_.run_for(20s);  // Ends the links to the node's earlier parents.
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  for (int reset_count = 0; reset_count < 4; ++reset_count) {
    cluster_.get_daemon(kNode0).reset_random_link();
    scheduler_.run_for(5ms);
  }
  resume_daemon(kNode0);
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
}

// Deadlines.

TEST_F(RaceTest, HungNodeIsAwaitedOnceAndCountsAgainAfterRecovery) {
  Group& group = open_group();
  pause_daemon(kNode0);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(recorder_.read_group(group)), 10ms);
  resume_daemon(kNode0);
  scheduler_.run_for(50ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST_F(RaceTest, MachineThatHangsWithItsRelaysIsAwaitedOnce) {
  Group& group = open_group();
  for (const Duration idle_time : {0s, 1s, 2s, 4s}) {
    for (const HostIndex host : {kNode0, kLeafRelay, kUpperRelay}) pause_daemon(host);
    scheduler_.run_for(idle_time);
    int slow_read_count = 0;
    for (const TimePoint end_time = scheduler_.get_time() + 15s; scheduler_.get_time() < end_time;) {
      const Operation& read = recorder_.read_group(group);
      ASSERT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
      slow_read_count += get_latency(read) > 1s ? 1 : 0;
      scheduler_.run_for(20ms);
    }
    EXPECT_EQ(slow_read_count, 1) << to_seconds(idle_time);
    for (const HostIndex host : {kNode0, kLeafRelay, kUpperRelay}) resume_daemon(host);
    cluster_.wait_until_healthy(3s);
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
    scheduler_.run_for(20s);
  }
}

TEST_F(RaceTest, ShortTimeoutLeavesAMarginForSchedulingDelays) {
  Group& group = open_group({.timeout = 200ms});
  pause_daemon(kNode0);
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=2-15 timed_out=0-1");
  EXPECT_LT(get_latency(read), 165ms);
}

TEST_F(RaceTest, StuckMemberIsAwaitedOnceAndCountsAgainAfterRecovery) {
  Group& group = open_group({.timeout = 2s});
  get_process(0).stuck_until = scheduler_.get_time() + 10s;
  const Operation& read = recorder_.read_group(group);
  EXPECT_EQ(get_outcomes(read), "ok=1-15 timed_out=0");
  EXPECT_GT(get_latency(read), 1500ms);
  EXPECT_LT(get_latency(recorder_.read_group(group)), 100ms);
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "failed=0 ok=1-15");
  scheduler_.run_for(10s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

TEST(FetchTest, NearNodeLeavesTheWindowOfDistantNodesOpen) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler,
                  {.model = {.node_count = 5, .rank_count = 40, .class_count = 40, .stack_bytes = 1 << 20},
                   .relay_count = 0});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  for (HostIndex host = 2; host <= 5; ++host) cluster.get_network().add_latency(host, 300ms);
  const Operation& open = recorder.open_group({.file = "stack"});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1min));
  const Operation& read = recorder.read_group(*open.group);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1min));
  for (const auto& [member, outcome] : read.outcomes) EXPECT_EQ(outcome, "ok") << member;
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST(RenderTest, LargeResultLeavesASlowMemberItsWholeTime) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler,
                  {.model = {.node_count = 4, .rank_count = 8, .class_count = 8, .stack_bytes = 8 << 20}});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  const Operation& open = recorder.open_group({.file = "stack", .timeout = 1s, .max_bytes = 128 << 20});
  ModelProcess& process = cluster.get_model().get_latest_process(0);
  process.needs_worker = true;
  process.stuck_until = scheduler.get_time() + 790ms;  // The nodes' own deadline is at 850 ms.
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1min));
  const Operation& read = recorder.read_group(*open.group);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1min));
  EXPECT_EQ(read.outcomes.size(), 8);
  for (const auto& [member, outcome] : read.outcomes) EXPECT_EQ(outcome, "ok") << member;
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

// Each rank has its own stack of 1 MiB, and a rendering takes `render_time`.
std::pair<std::string, Duration> read_large_result(Duration render_time, Duration rank_delay) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler,
                  {.model = {.node_count = 8, .rank_count = 16, .class_count = 16, .stack_bytes = 1 << 20}});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  const Operation& open = recorder.open_group({.file = "stack"});
  EXPECT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1min));
  scheduler.run_for(1s);
  cluster.get_daemon(kFrontEndHost).worker_delay = render_time;
  ModelProcess& process = cluster.get_model().get_latest_process(0);
  process.needs_worker = true;
  process.slow_until = process.stuck_until = scheduler.get_time() + rank_delay;
  const Operation& read = recorder.read_group(*open.group);
  EXPECT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1min));
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
  std::vector<std::string> ok_members;
  for (const auto& [member, outcome] : read.outcomes) {
    if (outcome == "ok") ok_members.push_back(member);
  }
  return {fold_names(ok_members), read.return_time - read.issue_time};
}

TEST(RenderTest, StuckMemberOfALargeResultCostsNoOtherMember) {
  for (const Duration render_time : {100ms, 500ms, 900ms, 1500ms}) {
    const auto [ok_members, latency] = read_large_result(render_time, 1min);
    EXPECT_EQ(ok_members, "1-15") << format_duration(render_time);
    EXPECT_LT(latency, 5s);
  }
}

TEST(RenderTest, SlowMemberOfALargeResultHasTheTimeThatTheRenderingLeaves) {
  // The first delay ends during the trial rendering.
  for (const Duration rank_delay : {1500ms, 2500ms, 3800ms})
    EXPECT_EQ(read_large_result(600ms, rank_delay).first, "0-15") << format_duration(rank_delay);
}

TEST(RenderTest, SlowRenderingEndsAtTheDeadlineWithAPartialResult) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler,
                  {.model = {.node_count = 4, .rank_count = 8, .class_count = 8, .stack_bytes = 1 << 20}});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  const Operation& open = recorder.open_group({.file = "stack", .timeout = 1s});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1min));
  scheduler.run_for(1s);
  cluster.get_daemon(kFrontEndHost).worker_delay = 10s;
  const Operation& read = recorder.read_group(*open.group);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1s));
  EXPECT_EQ(read.outcomes.size(), 8);
  for (const auto& [member, outcome] : read.outcomes) EXPECT_EQ(outcome, "timed_out") << member;
  scheduler.run_for(20s);
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST_F(RaceTest, PauseOfUnderASecondIsNoFailure) {
  Group& group = open_group();
  for (Duration heartbeat_phase{}; heartbeat_phase < 1500ms; heartbeat_phase += 100ms) {
    scheduler_.run_for(heartbeat_phase);
    pause_daemon(kNode0);
    scheduler_.schedule_after(999ms, [this] { resume_daemon(kNode0); });
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  }
}

TEST_F(RaceTest, PausedDaemonSuspectsNoChild) {
  Group& group = open_group();
  for (const HostIndex host : {kFrontEndHost, kUpperRelay, kLeafRelay}) {
    pause_daemon(host);
    scheduler_.run_for(30s);
    resume_daemon(host);
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15") << host;
  }
}

TEST_F(RaceTest, ExpiredReadDoesNotFailAnotherToolsRead) {
  Group& short_timeout_group = open_group({.timeout = 20ms});
  Group& group = open_group();
  get_process(0).stuck_until = scheduler_.get_time() + 40ms;
  wait_for_result(recorder_.read_group(short_timeout_group));
  scheduler_.run_for(5ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

// At most once, in order.

TEST_F(RaceTest, RetriedWriteIsAnsweredFromTheLedger) {
  Group& group = open_group();
  network_.block_route(kLeafRelay, kUpperRelay);
  const Operation& write = recorder_.write_group(group);
  scheduler_.run_for(50ms);
  ASSERT_EQ(get_process(0).writes.size(), 1);
  EXPECT_EQ(get_outcomes(write), "ok=0-15");
}

TEST_F(RaceTest, ReturnedWriteNeverFollowsALaterWriteOfAnotherGroup) {
  Group& first_group = open_group({.timeout = 40ms});
  Group& second_group = open_group();
  network_.block_route(kLeafRelay, kNode0);
  EXPECT_EQ(get_outcomes(recorder_.write_group(first_group)), "ok=2-15 unknown=0-1");
  pause_daemon(kLeafRelay);
  EXPECT_EQ(get_outcomes(recorder_.write_group(second_group)), "ok=0-15");
  network_.unblock_route(kLeafRelay, kNode0);
  scheduler_.run_for(1s);
  EXPECT_EQ(get_process(0).writes.size(), 1);
}

TEST_F(RaceTest, PausedRelayCannotReplayAnOpenAndItsWriteAfterTheClose) {
  pause_daemon(kLeafRelay);
  Group& group = open_group();
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=0-15");
  recorder_.close_group(group);
  ASSERT_TRUE(scheduler_.run_until([this] { return model_.get_pin_count() == 0; }, 5s));
  resume_daemon(kLeafRelay);
  EXPECT_FALSE(scheduler_.run_until([this] { return model_.get_pin_count() > 0; }, 5s));
}

TEST_F(RaceTest, WriteIsUnknownIfItsNodeRestartsBeforeItsReplyArrives) {
  Group& group = open_group();
  network_.block_route(kNode0, kLeafRelay);
  const Operation& write = recorder_.write_group(group);
  scheduler_.run_for(50ms);
  restart_daemon(kNode0);
  scheduler_.run_for(50ms);
  cluster_.crash_daemon(kLeafRelay);
  EXPECT_EQ(get_outcomes(write), "ok=2-15 unknown=0-1");
}

TEST_F(RaceTest, NodesRefuseAWriteOfAnEarlierFrontEnd) {
  Group& group = open_group();
  network_.block_route(kLeafRelay, kNode0);
  recorder_.write_group(group);
  scheduler_.run_for(50ms);
  pause_daemon(kLeafRelay);
  restart_daemon(kFrontEndHost);
  EXPECT_EQ(get_outcomes(recorder_.write_group(open_group())), "ok=0-15");
  const auto applied_writes = get_process(0).writes;
  network_.unblock_route(kLeafRelay, kNode0);
  scheduler_.run_for(1s);
  EXPECT_EQ(get_process(0).writes, applied_writes);
}

// Names and epochs.

TEST_F(RaceTest, ReplacedNodeServerNeverTakesItsNameBack) {
  std::vector<DaemonProcess*> predecessors;
  for (int count = 0; count < 2; ++count) {
    predecessors.push_back(&cluster_.get_daemon(kNode0));
    predecessors.back()->pause();
    cluster_.replace_daemon(kNode0);
    scheduler_.run_for(1s);
  }
  restart_daemon(kFrontEndHost);
  Group& group = open_group();
  pause_daemon(kNode0);
  scheduler_.run_for(5s);
  for (DaemonProcess* predecessor : predecessors) predecessor->resume();
  scheduler_.run_for(1min);
  for (const DaemonProcess* predecessor : predecessors) EXPECT_FALSE(predecessor->is_alive());
  resume_daemon(kNode0);
  cluster_.wait_until_healthy(kRejoinTime);
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=0-15");
}

TEST_F(RaceTest, DelayedJoinOfADeadNodeServerReplacesNoOther) {
  Group& group = open_group();
  pause_daemon(kFrontEndHost);
  cluster_.replace_daemon(kNode0);
  scheduler_.run_for(50ms);
  cluster_.crash_daemon(kNode0, /*should_notify_peers=*/false);
  resume_daemon(kFrontEndHost);
  scheduler_.run_for(1min);
  EXPECT_EQ(get_outcomes(recorder_.write_group(group)), "ok=0-15");
}

TEST_F(RaceTest, FrontEndWithoutItsSessionDirectoryServesTheOldDaemons) {
  for (int count = 0; count < 20; ++count) open_group();
  cluster_.delete_session_directory();
  // The second restart has the new directory, whose epoch file is below the daemons' epoch.
  for (int count = 0; count < 2; ++count) {
    restart_daemon(kFrontEndHost);
    cluster_.wait_until_healthy(1min);
    EXPECT_EQ(get_outcomes(recorder_.write_group(open_group())), "ok=0-15");
  }
}

TEST_F(RaceTest, FrontEndWithARepeatedEpochConfirmsNoWriteFromAnOldLedger) {
  const auto directory = cluster_.copy_session_directory();
  const size_t write_count = get_process(0).writes.size();
  for (size_t count = 1; count <= 2; ++count) {
    cluster_.restore_session_directory(directory, /*has_summary=*/false);
    restart_daemon(kFrontEndHost);
    scheduler_.run_for(30s);
    EXPECT_EQ(get_outcomes(recorder_.write_group(open_group())), "ok=0-15");
    EXPECT_EQ(get_process(0).writes.size(), write_count + count);
  }
}

TEST_F(RaceTest, ChangeOfHealthDoesNotSaveTheRoster) {
  const uint64_t save_count = cluster_.get_roster_save_count();
  pause_daemon(kLeafRelay);
  scheduler_.run_for(5s);
  ASSERT_NE(cluster_.get_parent_host(kNode0), kLeafRelay);
  resume_daemon(kLeafRelay);
  cluster_.wait_until_healthy(3s);
  EXPECT_EQ(cluster_.get_roster_save_count(), save_count);
}

// Contents.

TEST_F(RaceTest, ContentComesFromAnotherNodeIfItsHolderHangsAfterReplying) {
  Group& group = open_group();
  for (uint32_t node = 0; node < 8; ++node) {
    model_.change_stacks();
    const size_t read_count = get_process(2 * node).reads.size();
    const Operation& read = recorder_.read_group(group);
    ASSERT_TRUE(scheduler_.run_until([&] { return get_process(2 * node).reads.size() > read_count; }, 1s));
    pause_daemon(kNode0 + node);
    EXPECT_EQ(get_outcomes(read), "ok=0-15");
    resume_daemon(kNode0 + node);
  }
}

TEST(TransitWindowTest, LateContentsStayInTheWindow) {
  constexpr uint32_t kNodeCount = 32;
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = kNodeCount,
                                        .rank_count = kNodeCount,
                                        .class_count = 9999,
                                        .stack_bytes = 1 << 20},
                              .relay_count = 0,
                              .fan_out = kNodeCount});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  const Operation& open = recorder.open_group({});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1s));
  const Operation& read = recorder.read_group(*open.group);
  uint64_t received_bytes = 0;
  ASSERT_TRUE(scheduler.run_until(
      [&] {
        return (received_bytes += cluster.get_daemon(kFrontEndHost).take_usage().received_bytes) > 9 << 20;
      },
      1s));
  cluster.get_network().block_route(kAnyHost, kFrontEndHost);
  scheduler.run_for(900ms);
  uint64_t sent_bytes = 0;
  for (HostIndex host = 1; host <= kNodeCount; ++host)
    sent_bytes += cluster.get_daemon(host).take_usage().sent_bytes;
  EXPECT_LT(sent_bytes - received_bytes, 10 << 20);
  cluster.get_network().unblock_route(kAnyHost, kFrontEndHost);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1s));
  EXPECT_EQ(std::ranges::count_if(read.outcomes, [](const auto& entry) { return entry.second == "ok"; }),
            kNodeCount);
}

TEST(HedgeRateTest, ManySilentRelaysAreBypassedAFewAtATime) {
  constexpr uint32_t kRelayCount = 8;
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = 256, .rank_count = 256},
                              .relay_count = kRelayCount,
                              .fan_out = 32,
                              .has_preferred_parents = true});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  scheduler.run_for(
      15s);  // Until the front end has closed its links to nodes that joined before their relay.
  const Operation& open = recorder.open_group({});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1s));
  for (HostIndex relay = 1; relay <= kRelayCount; ++relay) cluster.get_daemon(relay).pause();
  const Operation& read = recorder.read_group(*open.group);
  const auto count_hedges = [&] {
    const Counters counters = cluster.get_front_end().get_counters();
    return std::map(counters.begin(), counters.end()).at("front_end_hedges");
  };
  ASSERT_TRUE(scheduler.run_until([&] { return count_hedges() > 0; }, Timing{}.hedge_delay));
  scheduler.run_for(40ms);
  EXPECT_EQ(count_hedges(), 1);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1s));
  EXPECT_EQ(std::ranges::count_if(read.outcomes, [](const auto& entry) { return entry.second == "ok"; }),
            256);
}

}  // namespace
}  // namespace tgfs::simulation
