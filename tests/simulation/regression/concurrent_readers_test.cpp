// Readers of one large group whose calls overlap, on machines that each read saturates.
#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tgfs::simulation {
namespace {

constexpr uint32_t kNodeCount = 512;
constexpr uint32_t kMachineCount = 16;
constexpr size_t kReaderCount = 16;

class ConcurrentReadersTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.launch();
    scheduler_.run_for(15s);
    // Two of the machines have a third of the others' speed.
    std::vector<HostLoad> loads{{kMachineCount, 200us, 1500us}};
    for (const uint32_t level_size : {64U, 8U, kNodeCount}) {
      for (uint32_t index = 0; index < level_size; ++index) {
        const uint32_t machine = index * kMachineCount / level_size;
        loads.push_back(
            {machine, (level_size == kNodeCount ? 3000us : 100us) * (machine % 8 == 3 ? 3 : 1), 1500us});
      }
    }
    cluster_.get_network().set_host_loads(loads);
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }

  void open_group(const std::function<void(GroupHandle)>& on_open) {
    get_service().open_group(parse_path("jobs/sim/@all/stack").value(), OpenMode::kRead,
                             [on_open](const Result<GroupHandle>& handle) { on_open(handle.value()); });
  }

  // Starts the readers 100 ms apart. Returns the highest latency.
  Duration run_readers(size_t reader_count, const std::function<void(size_t index, Callback<Report>)>& read) {
    size_t pending_count = reader_count;
    Duration max_latency{};
    for (size_t index = 0; index < reader_count; ++index) {
      const TimePoint start_time = scheduler_.get_time() + 100ms * static_cast<int>(index);
      const auto on_done = [&, start_time](const Result<Report>& report) {
        EXPECT_TRUE(report && report->is_complete());
        max_latency = std::max(max_latency, scheduler_.get_time() - start_time);
        --pending_count;
      };
      scheduler_.schedule_at(start_time, [&, index, on_done] {
        cluster_.get_daemon(kFrontEndHost).run_task([&, index, on_done] { read(index, on_done); });
      });
    }
    EXPECT_TRUE(scheduler_.run_until([&] { return pending_count == 0; }, 1min));
    scheduler_.run_for(2s);
    return max_latency;
  }

  Duration open_and_read(size_t reader_count) {
    return run_readers(reader_count, [this](size_t /*index*/, const Callback<Report>& on_done) {
      open_group([this, on_done](GroupHandle handle) { get_service().read_group(handle, on_done); });
    });
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_,
                   {.model = {.node_count = kNodeCount, .rank_count = kNodeCount, .should_log_reads = false},
                    .relay_count = 64 + 8,
                    .fan_out = 8,
                    .has_preferred_parents = true,
                    .load_limits = {.min_window_size = kNodeCount}}};
};

TEST_F(ConcurrentReadersTest, OpenWaitsForAtMostOneOtherTrip) {
  open_and_read(1);
  const Duration single_latency = open_and_read(1);
  ASSERT_GT(single_latency, 300ms);
  EXPECT_LT(open_and_read(kReaderCount), single_latency * 5 / 2);
}

TEST_F(ConcurrentReadersTest, LaterReadWaitsForAtMostOneOtherTrip) {
  std::vector<GroupHandle> handles;
  cluster_.get_daemon(kFrontEndHost).run_task([&] {
    for (size_t index = 0; index < kReaderCount; ++index)
      open_group([&](GroupHandle handle) { handles.push_back(handle); });
  });
  scheduler_.run_for(5s);
  const auto read = [&](size_t index, const Callback<Report>& on_done) {
    get_service().read_group(handles.at(index), on_done);
  };
  run_readers(1, read);
  const Duration single_latency = run_readers(1, read);
  ASSERT_GT(single_latency, 300ms);
  EXPECT_LT(run_readers(kReaderCount, read), single_latency * 5 / 2);
}

}  // namespace
}  // namespace tgfs::simulation
