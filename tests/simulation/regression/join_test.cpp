// Joins through relays, and joins of a front end that has lost its roster.
#include <gmock/gmock.h>

#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

class JoinTest : public testing::Test {
 protected:
  static constexpr HostIndex kLeafRelay = 1;
  static constexpr HostIndex kUpperRelay = 5;
  static constexpr HostIndex kNode0 = 7;

  void SetUp() override {
    cluster_.start_daemon(kFrontEndHost);
    for (HostIndex relay = kNode0 - 1; relay > 0; --relay) cluster_.start_daemon(relay);
    scheduler_.run_for(2s);
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  void start_nodes() {
    for (HostIndex host = kNode0; host < cluster_.get_host_count(); ++host) cluster_.start_daemon(host);
  }
  void restart_front_end(bool has_directory) {
    cluster_.crash_daemon(kFrontEndHost);
    if (!has_directory) cluster_.delete_session_directory();
    cluster_.start_daemon(kFrontEndHost);
  }
  void lose_roster() {
    start_nodes();
    cluster_.wait_until_healthy(1s);
    restart_front_end(/*has_directory=*/false);
  }
  std::string list_joined_nodes() {
    std::vector<std::string> names;
    for (const DaemonStatus& daemon : cluster_.get_front_end().get_topology()) {
      if (daemon.identity.role == Role::kNode) names.push_back(daemon.identity.name);
    }
    return fold_names(names);
  }
  uint64_t count_up_nodes() {
    const Counters counters = cluster_.get_front_end().get_counters();
    return std::map(counters.begin(), counters.end()).at("nodes_up");
  }
  // Returns "N entries", followed by the missing nodes, or the name of the error.
  std::string list_directory(const std::string& path) {
    std::optional<Result<Listing>> result;
    cluster_.get_front_end().get_group_service().list_directory(
        parse_path(path).value(), [&](Result<Listing> value) { result = std::move(value); });
    EXPECT_TRUE(scheduler_.run_until([&] { return result.has_value(); }, 1min));
    const Result<Listing>& listing = result.value();
    if (!listing) return std::string(get_error_name(listing.error().code));
    const std::string& missing = listing->undecided.missing_nodes.names;
    return fmt::format("{} entries{}{}", listing->size(), missing.empty() ? "" : " without ", missing);
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_,
                   {.model = {.node_count = 8, .rank_count = 16},
                    .relay_count = 6,
                    .has_preferred_parents = true,
                    .has_relayed_joins = true,
                    .has_expected_nodes = false}};
};

TEST_F(JoinTest, JoinsThroughRelaysOpenNoLinkToTheFrontEnd) {
  cluster_.get_daemon(kFrontEndHost).take_usage();
  start_nodes();
  cluster_.wait_until_healthy(1s);
  DaemonProcess& front_end = cluster_.get_daemon(kFrontEndHost);
  EXPECT_EQ(front_end.take_usage().new_link_count, 0);
  cluster_.crash_daemon(kNode0);
  cluster_.start_daemon(kNode0);  // A replacement takes two trips.
  cluster_.wait_until_healthy(1s);
  const Usage usage = front_end.take_usage();
  EXPECT_EQ(usage.accepted_link_count, 0);
  // The front end confirms the crash. The replacement has the old address, and resets each of these links.
  EXPECT_LE(usage.new_link_count, 5);
  cluster_.crash_daemon(kNode0);
  scheduler_.run_for(5s);
  front_end.take_usage();
  cluster_.start_daemon(kNode0);
  cluster_.wait_until_healthy(1s);
  EXPECT_EQ(front_end.take_usage().new_link_count, 0);
}

TEST_F(JoinTest, NodesWhoseJoinsAHungRelayLosesAreUpWithin15Seconds) {
  cluster_.get_daemon(kUpperRelay).pause();
  start_nodes();
  scheduler_.run_for(15s);
  EXPECT_EQ(count_up_nodes(), 8);
}

TEST_F(JoinTest, JoinThatIsLostAboveItsRelayIsRepeatedThroughThatRelay) {
  cluster_.get_daemon(kUpperRelay).pause();
  start_nodes();
  scheduler_.run_for(100ms);
  ASSERT_EQ(list_joined_nodes(), "sim[4-7]");
  cluster_.get_daemon(kFrontEndHost).take_usage();
  cluster_.crash_daemon(kUpperRelay);
  scheduler_.run_for(2s);
  EXPECT_EQ(count_up_nodes(), 8);
  EXPECT_EQ(cluster_.get_daemon(kFrontEndHost).take_usage().accepted_link_count, 0);
}

TEST_F(JoinTest, DaemonJoinsDirectlyIfARelayOnTheWayFails) {
  cluster_.get_daemon(kUpperRelay).pause();
  cluster_.crash_daemon(kLeafRelay + 2);
  start_nodes();
  scheduler_.run_for(1s);
  EXPECT_EQ(list_joined_nodes(), "sim[4-7]");
  // Until the paused relay is suspect, one below it may be chosen to adopt a node of the crashed relay.
  scheduler_.run_for(3s);
  EXPECT_EQ(count_up_nodes(), 8);
}

TEST_F(JoinTest, DaemonJoinsDirectlyIfItsOwnRelayHangs) {
  cluster_.get_daemon(kLeafRelay).pause();
  start_nodes();
  scheduler_.run_for(Timing{}.relayed_join_timeout);
  EXPECT_EQ(list_joined_nodes(), "sim[2-7]");
  scheduler_.run_for(4s);
  EXPECT_EQ(count_up_nodes(), 8);
}

TEST_F(JoinTest, AcknowledgedJoinSurvivesTheFrontEnd) {
  cluster_.start_daemon(kNode0);
  ASSERT_TRUE(scheduler_.run_until([&] { return cluster_.get_front_end().get_topology().size() == 8; }, 1s));
  restart_front_end(/*has_directory=*/true);
  EXPECT_EQ(list_directory("nodes"), "1 entries");
}

TEST_F(JoinTest, AcknowledgedJoinSurvivesTheSessionDirectory) {
  cluster_.start_daemon(kNode0);
  ASSERT_TRUE(scheduler_.run_until([&] { return cluster_.get_front_end().get_topology().size() == 8; }, 1s));
  for (HostIndex host = 0; host <= kNode0; ++host) cluster_.crash_daemon(host);
  cluster_.delete_session_directory(/*has_summary=*/true);
  cluster_.start_daemon(kFrontEndHost);
  scheduler_.run_for(1min);
  EXPECT_EQ(list_directory("nodes"), "0 entries without unknown_nodes");
}

TEST_F(JoinTest, NothingIsCompleteUntilTheNodesOfALostRosterHaveJoined) {
  lose_roster();
  cluster_.get_daemon(kNode0).pause();
  for (const bool has_directory : {true, false, true}) {
    scheduler_.run_for(1min);
    EXPECT_EQ(list_directory("nodes"), "7 entries without unknown_nodes");
    EXPECT_EQ(list_directory("jobs/sim"), "14 entries without unknown_nodes");
    EXPECT_EQ(list_directory("nodes/sim0/jobs"), "EHOSTUNREACH");
    EXPECT_EQ(list_directory("nodes/@sim[0-1]/jobs"), "1 entries without sim0,unknown_nodes");
    EXPECT_EQ(list_directory("nodes/sim1/jobs"), "1 entries");
    restart_front_end(has_directory);
  }
  cluster_.get_daemon(kNode0).resume();
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("jobs/sim"), "16 entries");
}

TEST_F(JoinTest, NothingIsCompleteBeforeTheFirstDaemonOfALostRosterJoins) {
  start_nodes();
  for (const bool is_power_loss : {false, true}) {
    cluster_.wait_until_healthy(1min);
    cluster_.crash_daemon(kFrontEndHost, /*should_notify_peers=*/!is_power_loss);
    if (is_power_loss) {
      cluster_.get_network().isolate_hosts({kFrontEndHost}, 30s);
      scheduler_.run_for(30s);
    }
    restart_front_end(/*has_directory=*/false);
    for (int count = 0; count < 600; ++count) {
      ASSERT_THAT(list_directory("nodes"),
                  testing::AnyOf("8 entries", testing::EndsWith("without unknown_nodes")));
      scheduler_.run_for(50ms);
    }
  }
}

TEST_F(JoinTest, SavedSummaryRevealsALostRosterWhoseDaemonsAreAllSilent) {
  start_nodes();
  cluster_.wait_until_healthy(1s);
  for (HostIndex host = 1; host < cluster_.get_host_count(); ++host) cluster_.get_daemon(host).pause();
  cluster_.crash_daemon(kFrontEndHost);
  cluster_.delete_session_directory(/*has_summary=*/true);
  cluster_.start_daemon(kFrontEndHost);
  cluster_.crash_daemon(kLeafRelay);
  cluster_.crash_daemon(kNode0);
  cluster_.start_daemon(kNode0);
  scheduler_.run_for(1min);
  EXPECT_EQ(list_directory("nodes"), "1 entries without unknown_nodes");
  for (HostIndex host = 1; host < cluster_.get_host_count(); ++host) cluster_.get_daemon(host).resume();
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("nodes"), "8 entries");
}

TEST_F(JoinTest, ParentOnTheSameHostKeepsTheLinkOfAJoin) {
  start_nodes();
  cluster_.wait_until_healthy(1s);
  EXPECT_EQ(cluster_.get_daemon(kNode0).take_usage().new_link_count, 1);
}

TEST_F(JoinTest, OnlyTheTopOfASubtreeThatIsCutOffJoinsAgain) {
  start_nodes();
  cluster_.wait_until_healthy(1s);
  cluster_.get_daemon(kNode0).take_usage();
  cluster_.crash_daemon(kFrontEndHost);
  scheduler_.run_for(5min);
  EXPECT_EQ(cluster_.get_daemon(kNode0).take_usage().new_link_count, 0);
  scheduler_.run_for(6min);
  EXPECT_FALSE(cluster_.get_daemon(kNode0).is_alive());
}

TEST_F(JoinTest, DelayedHeartbeatOfALostFrontEndDoesNotSilenceANode) {
  for (int count = 0; count < 3; ++count) {
    restart_front_end(/*has_directory=*/true);
    scheduler_.run_for(1s);
  }
  cluster_.get_network().block_route(kLeafRelay, kNode0);
  cluster_.start_daemon(kNode0);
  scheduler_.run_for(100ms);
  for (HostIndex relay = 1; relay < kNode0; ++relay) cluster_.crash_daemon(relay);
  restart_front_end(/*has_directory=*/false);
  scheduler_.run_for(1min);
  ASSERT_EQ(count_up_nodes(), 1);
  cluster_.get_network().unblock_route(kLeafRelay, kNode0);
  scheduler_.run_for(10s);
  EXPECT_EQ(list_directory("jobs/sim"), "2 entries");
}

TEST_F(JoinTest, RestartedNodeServerCompletesALostRoster) {
  lose_roster();
  cluster_.crash_daemon(kNode0);
  cluster_.start_daemon(kNode0);
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("nodes"), "8 entries");
}

TEST_F(JoinTest, NothingIsCompleteWithAnOlderRosterUntilTheLaterNodesHaveJoined) {
  cluster_.start_daemon(kNode0 + 1);
  scheduler_.run_for(1s);
  const auto directory = cluster_.copy_session_directory();
  start_nodes();
  for (const bool has_summary : {false, true}) {
    cluster_.wait_until_healthy(1min);
    scheduler_.run_for(5s);
    cluster_.get_daemon(kNode0).pause();
    cluster_.crash_daemon(kFrontEndHost);
    cluster_.restore_session_directory(directory, has_summary);
    cluster_.start_daemon(kFrontEndHost);
    for (int count = 0; count < 600; ++count) {
      ASSERT_THAT(list_directory("jobs/sim"), testing::AnyOf("EHOSTUNREACH", testing::HasSubstr("without")));
      scheduler_.run_for(50ms);
    }
    cluster_.get_daemon(kNode0).resume();
  }
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("jobs/sim"), "16 entries");
}

TEST_F(JoinTest, JoinIsRefusedIfItsSaveFails) {
  cluster_.fail_roster_saves(1s);
  cluster_.start_daemon(kNode0);
  scheduler_.run_for(3s);
  EXPECT_FALSE(cluster_.get_daemon(kNode0).is_alive());
  EXPECT_EQ(list_joined_nodes(), "");
  start_nodes();
  cluster_.wait_until_healthy(1s);
  restart_front_end(/*has_directory=*/true);
  EXPECT_EQ(list_directory("nodes"), "8 entries");
}

TEST_F(JoinTest, FailedSaveEndsNoDaemonOfALostRoster) {
  lose_roster();
  cluster_.fail_roster_saves(30s);
  scheduler_.run_for(30s);
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("jobs/sim"), "16 entries");
}

TEST_F(JoinTest, RelaysFollowAFrontEndThatRaisesItsEpoch) {
  start_nodes();
  cluster_.wait_until_healthy(1s);
  scheduler_.run_for(5s);
  const Cluster::SessionDirectory directory = cluster_.copy_session_directory();
  for (int count = 0; count < 3; ++count) {
    restart_front_end(/*has_directory=*/true);
    scheduler_.run_for(5s);
  }
  cluster_.restore_session_directory(directory, /*has_summary=*/false);
  // The relays have lost their parent by the time that their joins raise the epoch.
  for (HostIndex host = 1; host < cluster_.get_host_count(); ++host) {
    DaemonProcess& daemon = cluster_.get_daemon(host);
    daemon.set_local_failure(Packet::Kind::kNoDescriptor);
    scheduler_.schedule_after(10s, [&daemon] { daemon.set_local_failure({}); });
  }
  restart_front_end(/*has_directory=*/true);
  scheduler_.run_for(1min);
  // A relay that ignores the plan stays orphaned, so its heartbeats do not announce the close.
  Recorder recorder(scheduler_, cluster_);
  const Operation& open = recorder.open_group({});
  ASSERT_TRUE(scheduler_.run_until([&] { return open.has_returned(); }, 5s));
  recorder.close_group(*open.group);
  scheduler_.run_for(1min);
  EXPECT_EQ(cluster_.get_model().get_pin_count(), 0U);
}

TEST_F(JoinTest, RemovedUnknownNodesDoNotReturn) {
  lose_roster();
  cluster_.crash_daemon(kNode0);
  cluster_.get_daemon(kNode0 + 1).pause();
  scheduler_.run_for(1min);
  bool is_removed = false;
  cluster_.get_front_end().remove_daemons(NameSet::parse(kUnknownNodesName).value(),
                                          [&](const Status& status) { is_removed = status.has_value(); });
  ASSERT_TRUE(scheduler_.run_until([&] { return is_removed; }, 1s));
  EXPECT_EQ(list_directory("nodes"), "6 entries");
  restart_front_end(/*has_directory=*/true);
  cluster_.get_daemon(kNode0 + 1).resume();
  cluster_.wait_until_healthy(1min);
  EXPECT_EQ(list_directory("nodes"), "7 entries");
}

}  // namespace
}  // namespace tgfs::simulation
