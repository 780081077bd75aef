// Pauses each party of a write at each of its steps. Once the write has returned, by a report or by its
// client's timer, another client writes. No part of the first write may then follow the second.
#include <gtest/gtest.h>

#include "timed_client.h"

namespace tgfs::simulation {
namespace {

enum class Party : uint8_t { kClient, kForwarder, kFrontEnd, kRelay, kNode };

constexpr Duration kTimeout = 1s;
constexpr OperationIndex kFirstWrite = 1;
constexpr OperationIndex kSecondWrite = 2;

// All nodes have the same `upload/file`, as in a shared directory. Rank N is on node N.
class Scenario {
 public:
  Scenario() {
    cluster_.get_model().on_upload = [this](uint32_t /*node*/, const std::string& data) {
      effects_.push_back(std::stoul(data));
    };
    cluster_.get_model().on_write = [this](const ModelProcess& process, OperationIndex index) {
      if (process.rank == 0) effects_.push_back(index);
    };
    cluster_.launch();
    relay_ = cluster_.get_parent_host(get_node_host());
    node_ = &cluster_.get_daemon(get_node_host());
  }
  ~Scenario() { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  Scheduler& get_scheduler() { return scheduler_; }
  Cluster& get_cluster() { return cluster_; }
  TimedClient& get_client() { return client_; }
  HostIndex get_node_host() const { return cluster_.get_node_host(0); }
  const std::vector<OperationIndex>& get_effects() const { return effects_; }
  bool has_returned() const { return client_.get_outcome().has_value(); }

  GroupHandle open_group(std::string_view prefix, std::string_view suffix, Duration timeout) {
    std::optional<GroupHandle> handle;
    get_service().open_group(
        parse_path(fmt::format("{}:timeout={}ms/{}", prefix, timeout / 1ms, suffix)).value(),
        OpenMode::kWrite, [&](const Result<GroupHandle>& opened) { handle = opened.value(); });
    scheduler_.run_until([&] { return handle.has_value(); }, 1min);
    return handle.value();
  }

  // Returns false if the write has returned before its `step_count`-th event.
  bool start_first_write(GroupHandle handle, std::string data, size_t part_count, uint64_t step_count = 0,
                         Duration timeout = kTimeout) {
    client_.start_write(handle, timeout, std::move(data), part_count);
    const uint64_t end = scheduler_.get_event_count() + step_count;
    scheduler_.run_until([&] { return scheduler_.get_event_count() >= end || has_returned(); }, 1min);
    return !has_returned();
  }
  std::optional<TimedClient::Outcome> wait_for_first_write() {
    scheduler_.run_until([this] { return has_returned(); }, 1min);
    return client_.get_outcome();
  }

  void start_second_write(GroupHandle handle, const std::string& data) {
    cluster_.get_daemon(kFrontEndHost).run_task([=, this] {
      get_service().write_group(handle, {.data = data}, [this](const Result<Report>& report) {
        ok_count_ = report.value().ok_count;
      });
    });
  }
  // Returns the number of its `ok` members.
  std::optional<uint64_t> wait_for_second_write() {
    scheduler_.run_until([this] { return ok_count_.has_value(); }, 1min);
    return ok_count_;
  }

  void set_paused(Party party, bool is_paused) {
    const auto apply = [is_paused](auto& process) { is_paused ? process.pause() : process.resume(); };
    if (party == Party::kClient) return apply(client_.get_process());
    if (party == Party::kForwarder) return apply(client_.get_forwarder());
    apply(party == Party::kNode ? *node_
                                : cluster_.get_daemon(party == Party::kRelay ? relay_ : kFrontEndHost));
  }

 private:
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_, {.model = {.node_count = 4, .rank_count = 4}, .has_preferred_parents = true}};
  TimedClient client_{scheduler_, cluster_};
  HostIndex relay_ = 0;
  DaemonProcess* node_ = nullptr;  // The first node server of sim0.
  std::vector<OperationIndex> effects_;
  std::optional<uint64_t> ok_count_;
};

// Runs `test` for each step of a write, until it returns false.
void run_for_each_step(const std::function<bool(uint64_t step_count)>& test) {
  uint64_t step_count = 0;
  for (bool is_pending = true; is_pending && !testing::Test::HasFailure(); ++step_count) {
    SCOPED_TRACE(fmt::format("paused after {} steps", step_count));
    is_pending = test(step_count);
  }
  EXPECT_GT(step_count, 10);
}

// The write outlasts its timeout, so only progress keeps it alive.
bool start_slow_upload(Scenario& scenario, uint64_t step_count) {
  const GroupHandle handle = scenario.open_group("nodes/@all", "upload/file", kTimeout);
  scenario.get_cluster().get_network().add_latency(scenario.get_cluster().get_node_host(2), 100ms);
  return scenario.start_first_write(handle, std::to_string(kFirstWrite), /*part_count=*/16, step_count);
}

class LateWriteTest : public testing::TestWithParam<Party> {};
INSTANTIATE_TEST_SUITE_P(Parties, LateWriteTest,
                         testing::Values(Party::kClient, Party::kForwarder, Party::kFrontEnd, Party::kRelay,
                                         Party::kNode));

TEST_P(LateWriteTest, NoPartFollowsALaterWriteThroughAnotherNode) {
  run_for_each_step([](uint64_t step_count) {
    Scenario scenario;
    const GroupHandle second = scenario.open_group("nodes/@sim3", "upload/file", 5s);
    if (!start_slow_upload(scenario, step_count)) return false;
    scenario.set_paused(GetParam(), true);
    if (GetParam() == Party::kClient) {
      scenario.get_scheduler().run_for(2 * kTimeout);
      scenario.set_paused(GetParam(), false);
    }
    EXPECT_TRUE(scenario.wait_for_first_write());
    scenario.start_second_write(second, std::to_string(kSecondWrite));
    if (GetParam() == Party::kFrontEnd) scenario.set_paused(GetParam(), false);
    EXPECT_EQ(scenario.wait_for_second_write(), 1);
    scenario.set_paused(GetParam(), false);
    scenario.get_scheduler().run_for(2 * kTimeout);
    EXPECT_TRUE(std::ranges::is_sorted(scenario.get_effects()));
    return true;
  });
}

TEST_P(LateWriteTest, ShortPauseFailsNoWrite) {
  run_for_each_step([](uint64_t step_count) {
    Scenario scenario;
    if (!start_slow_upload(scenario, step_count)) return false;
    scenario.set_paused(GetParam(), true);
    scenario.get_scheduler().run_for(kTimeout * 2 / 5);
    scenario.set_paused(GetParam(), false);
    EXPECT_EQ(scenario.wait_for_first_write(), TimedClient::Outcome::kComplete);
    return true;
  });
}

// With the long timeout, the write returns early, when the front end gives the node up.
TEST(WriteExpiryTest, ReplacedNodeServerAppliesNothingAfterItsSuccessor) {
  for (const Duration timeout : {kTimeout, Duration(1h)}) {
    run_for_each_step([timeout](uint64_t step_count) {
      Scenario scenario;
      const GroupHandle first = scenario.open_group("jobs/sim/@all", "ctl", timeout);
      if (!scenario.start_first_write(first, fmt::format("mark {}", kFirstWrite), 1, step_count, timeout))
        return false;
      scenario.set_paused(Party::kNode, true);
      EXPECT_TRUE(scenario.wait_for_first_write());
      scenario.get_cluster().replace_daemon(scenario.get_node_host());
      scenario.get_scheduler().run_for(100ms);
      scenario.start_second_write(scenario.open_group("jobs/sim/@all", "ctl", 20s),
                                  fmt::format("mark {}", kSecondWrite));
      EXPECT_EQ(scenario.wait_for_second_write(), 4);
      scenario.set_paused(Party::kNode, false);
      scenario.get_scheduler().run_for(1s);
      EXPECT_TRUE(std::ranges::is_sorted(scenario.get_effects()));
      return true;
    });
  }
}

TEST(WriteExpiryTest, WriteOfFilesWaitsForOneThatHasLostItsConnection) {
  run_for_each_step([](uint64_t step_count) {
    Scenario scenario;
    const GroupHandle second = scenario.open_group("nodes/@sim3", "upload/file", 5s);
    if (!start_slow_upload(scenario, step_count)) return false;
    scenario.set_paused(Party::kNode, true);
    scenario.get_client().reconnect();
    EXPECT_TRUE(scenario.wait_for_first_write());
    scenario.start_second_write(second, std::to_string(kSecondWrite));
    EXPECT_EQ(scenario.wait_for_second_write(), 1);
    scenario.set_paused(Party::kNode, false);
    scenario.get_scheduler().run_for(2 * kTimeout);
    EXPECT_TRUE(std::ranges::is_sorted(scenario.get_effects()));
    return true;
  });
}

TEST(WriteExpiryTest, HungNodeDelaysAWriteOfFilesByOneExpiry) {
  Scenario scenario;
  const GroupHandle handle = scenario.open_group("nodes/@all", "upload/file", 1h);
  scenario.set_paused(Party::kNode, true);
  scenario.start_first_write(handle, std::to_string(kFirstWrite), 1, 0, 1h);
  scenario.get_scheduler().run_for(11s);
  EXPECT_TRUE(scenario.has_returned());
}

TEST(WriteExpiryTest, RenewalLetsASlowMemberUseALongTimeout) {
  Scenario scenario;
  scenario.get_cluster().get_model().get_latest_process(0).delay = 40s;
  const GroupHandle handle = scenario.open_group("jobs/sim/@all", "ctl", 1min);
  scenario.start_first_write(handle, fmt::format("mark {}", kFirstWrite), 1, 0, 1min);
  EXPECT_EQ(scenario.wait_for_first_write(), TimedClient::Outcome::kComplete);
}

TEST(WriteExpiryTest, DistantNodeGetsAWriteInOneRoundTrip) {
  Scenario scenario;
  // The round trip between the relay and its node is then 80 ms.
  Cluster& cluster = scenario.get_cluster();
  cluster.get_network().add_latency(scenario.get_node_host(), 80ms);
  const GroupHandle handle = scenario.open_group("jobs/sim/@all", "ctl", 200ms);
  scenario.start_first_write(handle, fmt::format("mark {}", kFirstWrite), 1, 0, 200ms);
  EXPECT_EQ(scenario.wait_for_first_write(), TimedClient::Outcome::kComplete);
}

TEST(WriteExpiryTest, OldSampleOfAParentsClockFailsNoWrite) {
  Scenario scenario;
  const GroupHandle handle = scenario.open_group("jobs/sim/@all", "ctl", 100ms);
  scenario.get_scheduler().run_for(5min);
  scenario.start_first_write(handle, fmt::format("mark {}", kFirstWrite), 1, 0, 100ms);
  EXPECT_EQ(scenario.wait_for_first_write(), TimedClient::Outcome::kComplete);
}

}  // namespace
}  // namespace tgfs::simulation
