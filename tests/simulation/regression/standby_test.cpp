// A front end and its standby under faults. TGFS_STANDBY_SEEDS="FIRST COUNT" selects the seeds of the random
// test, which traces a single seed.
#include <gtest/gtest.h>

#include <sstream>

#include "roaming_client.h"

namespace tgfs::simulation {
namespace {

constexpr uint64_t kDefaultSeedCount = 100;

class StandbyRun {
 public:
  // The last `late_node_count` node servers do not start.
  StandbyRun(uint64_t seed, bool is_tracing, uint32_t late_node_count = 0)
      : scheduler(seed, is_tracing), cluster(scheduler, draw_options(scheduler)) {
    cluster.get_model().on_write = [this](const ModelProcess& process, OperationIndex index) {
      history.check_effect(scheduler, process, index);
    };
    for (HostIndex host = 1; host + late_node_count < cluster.get_host_count(); ++host)
      cluster.start_daemon(host);
    scheduler.run_for(3s);
  }
  ~StandbyRun() { scheduler.discard_events(); }

  RoamingClient& add_client() { return clients.emplace_back(scheduler, pair, cluster.get_model(), history); }

  // Returns whether a call of `client` at `side` was complete.
  bool run_call(RoamingClient& client, size_t side, void (RoamingClient::*call)()) {
    if (!pair.get_incumbent(side).is_serving()) return false;
    client.connect(side);
    scheduler.run_until([&] { return client.is_idle(); }, 6s);
    (client.*call)();
    return scheduler.run_until([&] { return client.is_idle(); }, 6s) && client.was_last_result_complete();
  }

  void cut_link(HostIndex left, HostIndex right, Duration duration) {
    Network& network = cluster.get_network();
    network.block_route(left, right);
    network.block_route(right, left);
    scheduler.schedule_after(duration, [&network, left, right] {
      network.unblock_route(left, right);
      network.unblock_route(right, left);
    });
  }

  void inject_fault();

  Scheduler scheduler;
  Cluster cluster;
  FrontEndPair pair{scheduler, cluster};
  RoamingHistory history;
  std::deque<RoamingClient> clients;

 private:
  static ClusterOptions draw_options(Scheduler& scheduler) {
    const uint32_t node_count = 4 + scheduler.draw_below(8);
    return {.model = {.node_count = node_count, .rank_count = 2 * node_count},
            .relay_count = scheduler.draw_below(node_count / 2),
            .fan_out = scheduler.draw_one({3U, 4U, 32U}),
            .max_latency = scheduler.draw_one<Duration>({100us, 2ms, 20ms}),
            .machine_count = node_count};
  }
};

void StandbyRun::inject_fault() {
  const size_t side = scheduler.draw_below(2);
  const Duration duration = scheduler.draw_duration(200ms, 20s);
  const HostIndex daemon = 1 + scheduler.draw_below(cluster.get_host_count() - 1);
  std::set<HostIndex> hosts{pair.get_host(side)};
  const uint32_t kind = scheduler.draw_below(7);
  scheduler.print_trace("fault {} at host {} for {} s", kind, pair.get_host(side), to_seconds(duration));
  switch (kind) {
    case 0:
      return pair.crash_process(side);
    case 1:
      return pair.reboot_host(side, duration);
    case 2:
      if (DaemonProcess& process = pair.get_incumbent(side).process; process.is_running()) {
        process.pause();
        scheduler.schedule_after(duration, [&process] { process.resume(); });
      }
      return;
    case 3:
      return cut_link(pair.get_host(0), pair.get_host(1), duration);
    case 4:
      return cluster.start_daemon(daemon);
    case 5:
      // Each front end keeps some of the daemons.
      for (HostIndex host = 1; host < cluster.get_host_count(); ++host) {
        if (scheduler.draw_percent(40)) hosts.insert(host);
      }
      [[fallthrough]];
    default:
      return cluster.get_network().isolate_hosts(std::move(hosts), duration);
  }
}

TEST(StandbyTest, GroupIsCompleteAgainWithinThreeSecondsOfALostHost) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    RoamingClient& client = run.add_client();
    ASSERT_TRUE(run.run_call(client, 0, &RoamingClient::open_group));
    run.scheduler.run_for(run.scheduler.draw_duration(100ms, 2s));
    const TimePoint loss_time = run.scheduler.get_time();
    run.pair.reboot_host(0, 1h);
    ASSERT_TRUE(run.scheduler.run_until([&] { return run.pair.get_incumbent(1).is_serving(); }, 3s));
    EXPECT_TRUE(run.run_call(client, 1, &RoamingClient::write_group));
    EXPECT_LT(run.scheduler.get_time() - loss_time, 3s);
    EXPECT_EQ(run.scheduler.get_violation().value_or(""), "");
  }
}

TEST(StandbyTest, PrimaryThatRestartsWithoutItsJournalHandsOver) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    RoamingClient& client = run.add_client();
    ASSERT_TRUE(run.run_call(client, 0, &RoamingClient::open_group));
    run.scheduler.run_for(1s);
    run.pair.reboot_host(0, 200ms);
    ASSERT_TRUE(run.scheduler.run_until([&] { return run.pair.get_incumbent(1).is_serving(); }, 3s));
    EXPECT_TRUE(run.run_call(client, 1, &RoamingClient::write_group));
    EXPECT_TRUE(run.scheduler.run_until([&] { return run.pair.find_protected_primary() != nullptr; }, 3s));
    EXPECT_EQ(run.scheduler.get_violation().value_or(""), "");
  }
}

TEST(StandbyTest, PrimaryThatReceivesNothingIsReplacedWithinThreeSeconds) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    run.cluster.get_network().block_route(kAnyHost, run.pair.get_host(0));
    EXPECT_TRUE(run.scheduler.run_until([&] { return run.pair.get_incumbent(1).is_serving(); }, 2500ms));
  }
}

TEST(StandbyTest, StandbyTakesOverWhenEveryRelayIsLostWithThePrimary) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    RoamingClient& client = run.add_client();
    ASSERT_TRUE(run.run_call(client, 0, &RoamingClient::open_group));
    run.scheduler.run_for(1s);
    run.pair.reboot_host(0, 1h);
    for (HostIndex host = 1; host < run.cluster.get_node_host(0); ++host) run.cluster.crash_daemon(host);
    ASSERT_TRUE(run.scheduler.run_until([&] { return run.pair.get_incumbent(1).is_serving(); }, 7s));
    EXPECT_TRUE(run.run_call(client, 1, &RoamingClient::write_group));
  }
}

TEST(StandbyTest, StandbyThatIsCutOffLeavesAHealthyPrimaryAlone) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    const Incumbent* const primary = run.pair.find_protected_primary();
    ASSERT_NE(primary, nullptr);
    run.cluster.get_network().isolate_hosts({run.pair.get_host(1)}, 30s);
    run.scheduler.run_for(40s);
    run.cut_link(run.pair.get_host(0), run.pair.get_host(1), 30s);
    run.scheduler.run_for(40s);
    EXPECT_EQ(run.pair.find_protected_primary(), primary);
  }
}

// The last node hears only the old front end, until the successor's write has returned and the old front
// end's later one has taken effect.
TEST(StandbyTest, ReturnedWriteOfTheSuccessorNeverFollowsALaterOneOfTheOldFrontEnd) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/false);
    RoamingClient& old_client = run.add_client();
    RoamingClient& new_client = run.add_client();
    ASSERT_TRUE(run.run_call(old_client, 0, &RoamingClient::open_group));
    ASSERT_TRUE(run.run_call(new_client, 0, &RoamingClient::open_group));
    run.scheduler.run_for(1s);
    const HostIndex last_host = run.cluster.get_host_count() - 1;
    run.cluster.get_network().isolate_hosts({run.pair.get_host(0), last_host}, 15s);
    ASSERT_TRUE(run.scheduler.run_until([&] { return run.pair.get_incumbent(1).is_serving(); }, 8s));
    EXPECT_FALSE(run.run_call(new_client, 1, &RoamingClient::write_group));
    EXPECT_FALSE(run.run_call(old_client, 0, &RoamingClient::write_group));
    const Model& model = run.cluster.get_model();
    const uint32_t last_rank = run.cluster.get_options().model.rank_count - 1;
    EXPECT_TRUE(model.get_latest_process(0).writes.contains(0)) << "seed " << seed;
    EXPECT_TRUE(model.get_latest_process(last_rank).writes.contains(1)) << "seed " << seed;
    run.scheduler.run_for(30s);
    EXPECT_EQ(run.scheduler.get_violation().value_or(""), "") << "seed " << seed;
  }
}

TEST(StandbyTest, SupervisorReplacesACrashedFrontEndWithoutATakeover) {
  StandbyRun run(/*seed=*/1, /*is_tracing=*/false);
  run.pair.get_incumbent(0).process.pause();
  run.scheduler.run_for(2250ms);
  run.pair.crash_process(0);
  run.scheduler.run_for(10s);
  EXPECT_EQ(run.pair.find_protected_primary(), &run.pair.get_incumbent(0));
  EXPECT_EQ(run.pair.get_incumbent(0).term, 0);
}

// After the faults, one side is the primary, the other its standby, and every node is a member again.
void check_recovery(StandbyRun& run) {
  for (HostIndex host = 1; host < run.cluster.get_host_count(); ++host) run.cluster.start_daemon(host);
  run.scheduler.run_for(90s);
  const Incumbent* const primary = run.pair.find_protected_primary();
  if (!run.scheduler.check(primary != nullptr, "liveness: no primary has a standby")) return;
  const size_t side = primary == &run.pair.get_incumbent(0) ? 0 : 1;
  RoamingClient& client = run.add_client();
  bool is_complete = false;
  for (int count = 0; count < 5 && !is_complete; ++count)
    is_complete = run.run_call(client, side, &RoamingClient::open_group);
  run.scheduler.check(
      is_complete && run.history.complete_ranks.size() == run.cluster.get_options().model.rank_count,
      "liveness: an open lacks a node");
  run.history.counts["takeovers"] += primary->term;
}

TEST(StandbyTest, PromisesHoldWithTwoFrontEnds) {
  uint64_t first_seed = 0;
  uint64_t seed_count = kDefaultSeedCount;
  if (const char* text = std::getenv("TGFS_STANDBY_SEEDS"))
    std::istringstream(text) >> first_seed >> seed_count;
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    StandbyRun run(seed, /*is_tracing=*/seed_count == 1, /*late_node_count=*/seed % 3);
    for (int index = 0; index < 3; ++index) run.add_client();
    const uint32_t fault_percent = run.scheduler.draw_one({2, 5});
    for (const TimePoint end = run.scheduler.get_time() + 40s;
         run.scheduler.get_time() < end && !run.scheduler.get_violation();) {
      run.clients[run.scheduler.draw_below(run.clients.size())].run_action();
      // Often between a request and its reply.
      run.scheduler.run_for(run.scheduler.draw_duration(50us, 10ms));
      if (run.scheduler.draw_percent(fault_percent)) run.inject_fault();
      run.scheduler.run_for(run.scheduler.draw_duration(10ms, 400ms));
    }
    check_recovery(run);
    EXPECT_EQ(run.scheduler.get_violation().value_or(""), "") << "seed " << seed;
    for (const auto& [name, count] : run.history.counts) counts[name] += count;
  }
  for (const char* name : {"takeovers", "moves_from_live_front_ends", "recovered_ok", "recovered_failed"}) {
    fmt::print("{}: {}\n", name, counts[name]);
    EXPECT_TRUE(counts[name] > 0 || seed_count < kDefaultSeedCount) << name;
  }
}

}  // namespace
}  // namespace tgfs::simulation
