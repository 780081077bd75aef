// The cursor of `events`. Each write to a model process is an event of it.
#include <nlohmann/json.hpp>

#include "base/sets/name_set.h"
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

// Reads again as soon as it has a result.
class EventReader {
 public:
  EventReader(Scheduler& scheduler, Cluster& cluster, std::string_view timeout)
      : scheduler_(scheduler),
        cluster_(cluster),
        path_(parse_path(fmt::format("jobs/sim/@all:format=json:timeout={}/events", timeout)).value()) {
    get_service().open_group(path_, OpenMode::kRead,
                             [this](const Result<GroupHandle>& handle) { handle_ = handle.value(); });
    EXPECT_TRUE(scheduler.run_until([this] { return handle_ != 0; }, 1min));
    checkpoint_ = get_service().save_group(handle_);
    read_result();
  }
  ~EventReader() { get_service().close_group(handle_); }

  void restore_group() {
    EXPECT_EQ(get_service().restore_group(checkpoint_, path_.options), handle_);
    read_result();
  }

  uint32_t loss_percent = 0;                              // Of the results, as after the client's timeout.
  std::map<uint32_t, std::vector<OperationIndex>> marks;  // By rank.
  nlohmann::json last_result;
  size_t result_count = 0;

 private:
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }

  void read_result() {
    get_service().read_events(handle_, cursor_, [this](const Result<EventResult>& result) {
      if (!result) return;
      if (loss_percent > 0 && scheduler_.draw_percent(loss_percent)) return read_later();
      cursor_ = result->cursor;
      ++result_count;
      last_result = nlohmann::json::parse(join_chunks(result->report.content.render_chunks()));
      for (const nlohmann::json& event : last_result.at("result")) {
        for (const NameRun& run : NameSet::parse(event.at("members").get<std::string>()).value().get_runs()) {
          for (uint32_t offset = 0; offset < run.count; ++offset)
            marks[std::stoul(get_name(run, offset))].push_back(
                std::stoul(event.at("detail").get<std::string>()));
        }
      }
      read_result();
    });
  }

  void read_later() {
    scheduler_.schedule_after(scheduler_.draw_duration(1us, 100ms), [this, epoch = cluster_.get_epoch()] {
      if (epoch == cluster_.get_epoch()) read_result();
    });
  }

  Scheduler& scheduler_;
  Cluster& cluster_;
  Path path_;
  GroupHandle handle_ = 0;
  std::string checkpoint_;
  std::string cursor_;
};

using EventTest = RaceTest;

TEST_F(EventTest, WaitingCostsNoOperationAndAnEventTakesThreeCrossings) {
  Group& control = open_group({.file = "ctl"});
  EventReader reader(scheduler_, cluster_, "1h");
  scheduler_.run_for(5s);
  const uint64_t operation_count = get_counter("operations");
  scheduler_.run_for(10min);
  EXPECT_EQ(get_counter("operations"), operation_count);
  EXPECT_EQ(reader.result_count, 0);
  recorder_.write_group(control);
  EXPECT_TRUE(scheduler_.run_until([&] { return reader.marks.size() == 16; }, 20ms));
}

TEST_F(EventTest, QuietResultArrivesWithinTheTimeoutAndNamesAHungNode) {
  EventReader reader(scheduler_, cluster_, "5s");
  ASSERT_TRUE(scheduler_.run_until([&] { return reader.result_count == 1; }, 5s));
  EXPECT_EQ(reader.last_result.at("status"), "complete");
  pause_daemon(kNode0);
  ASSERT_TRUE(scheduler_.run_until([&] { return reader.result_count == 2; }, 5s));
  EXPECT_EQ(reader.last_result.at("members").at("timed_out"), "0-1");
  resume_daemon(kNode0);
  EXPECT_TRUE(scheduler_.run_until([&] { return reader.last_result.at("status") == "complete"; }, 30s));
}

TEST_F(EventTest, RestartedNodeServerIsStale) {
  EventReader reader(scheduler_, cluster_, "1h");
  scheduler_.run_for(1s);
  restart_daemon(kNode0);
  scheduler_.run_for(5s);
  EXPECT_EQ(reader.last_result.at("members").at("failed"), "0-1");
  EXPECT_EQ(reader.last_result.at("errors").at(0).at("error"), "ESTALE");
}

TEST_F(EventTest, NodeThatRecoversBetweenTwoChecksOfTheTopologyIsAskedAgain) {
  EventReader reader(scheduler_, cluster_, "1h");
  for (Duration delay = 2s; delay < 5s; delay += 250ms) {
    scheduler_.run_for(10s);
    pause_daemon(kNode0);
    // Each new plan makes the reader ask all nodes, and delays its next check by 1 s.
    restart_daemon(kLeafRelay + 3);
    scheduler_.schedule_after(delay, [this] { restart_daemon(kLeafRelay + 3); });
    ASSERT_TRUE(scheduler_.run_until(
        [&] { return cluster_.get_front_end().get_topology()[1].health != Health::kUp; }, 10s));
    scheduler_.run_for(20ms);
    resume_daemon(kNode0);
    scheduler_.run_for(10s);
    ASSERT_EQ(reader.last_result.at("status"), "complete") << delay / 1ms;
  }
}

void inject_fault(Scheduler& scheduler, Cluster& cluster) {
  const HostIndex host = 1 + scheduler.draw_below(cluster.get_host_count() - 1);
  const Duration duration = scheduler.draw_duration(1ms, 6s);
  if (cluster.get_role(host) == Role::kRelay && scheduler.draw_percent(60)) {
    cluster.crash_daemon(host, scheduler.draw_percent(70));
    scheduler.schedule_after(duration, [&cluster, host] { cluster.start_daemon(host); });
  } else {
    cluster.get_network().isolate_hosts({host}, duration);
  }
}

void check_events_under_faults(bool has_front_end_faults) {
  for (uint64_t seed = 0; seed < 50 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scheduler scheduler(seed, /*is_tracing=*/false);
    Cluster cluster(scheduler, {.model = {.node_count = 8, .rank_count = 16}, .relay_count = 6});
    Recorder recorder(scheduler, cluster);
    recorder.get_history().impaired_until = kNever;
    cluster.launch();
    const Operation& open = recorder.open_group({.file = "ctl"});
    ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1min));
    EventReader reader(scheduler, cluster, scheduler.draw_one({"300ms", "5s", "1h"}));
    std::map<uint32_t, std::vector<OperationIndex>> expected_marks;
    cluster.get_model().on_write = [&](const ModelProcess& process, OperationIndex operation) {
      expected_marks[process.rank].push_back(operation);
    };
    const uint32_t percent = scheduler.draw_one({0U, 5U});
    cluster.get_network().set_message_faults({percent, percent, percent});
    reader.loss_percent = has_front_end_faults ? 30 : 0;
    for (int index = 0; index < 20; ++index) {
      recorder.write_group(*open.group);
      // Often between the notice and the reply.
      scheduler.run_for(scheduler.draw_duration(500us, 10ms));
      if (scheduler.draw_percent(50)) inject_fault(scheduler, cluster);
      while (has_front_end_faults && scheduler.draw_percent(40)) {
        cluster.crash_daemon(kFrontEndHost, scheduler.draw_percent(50));
        cluster.start_daemon(kFrontEndHost);
        recorder.restore_group(*open.group);
        reader.restore_group();
        scheduler.run_for(scheduler.draw_duration(500us, 10ms));
      }
      scheduler.run_for(scheduler.draw_duration(1ms, 3s));
    }
    cluster.get_network().set_message_faults({});
    reader.loss_percent = 0;
    scheduler.run_for(1min);
    EXPECT_EQ(scheduler.get_violation().value_or(""), "");
    EXPECT_EQ(reader.marks, expected_marks);
    EXPECT_EQ(reader.last_result.at("status"), "complete");
  }
}

TEST(EventFaultTest, EachEventArrivesOnceAndInOrder) { check_events_under_faults(false); }

TEST(EventFaultTest, LostResultsAndFrontEndsLoseNoEvent) { check_events_under_faults(true); }

}  // namespace
}  // namespace tgfs::simulation
