#include "provider/process/stop_poll_filter.h"

#include <gtest/gtest.h>

namespace tgfs::process {
namespace {

// Polls every 100 ms. `cpu_times_ms` are those of the intervals. Returns `r` for a read, and otherwise `-`.
std::string simulate_polls(const std::vector<int>& cpu_times_ms) {
  StopPollFilter filter;
  TimePoint time(std::chrono::hours(1));
  Duration cpu_time = std::chrono::seconds(50);
  std::string polls;
  for (const int cpu_time_ms : cpu_times_ms) {
    time += std::chrono::milliseconds(100);
    cpu_time += std::chrono::milliseconds(cpu_time_ms);
    polls += filter.needs_read(time, cpu_time_ms < 0 ? std::nullopt : std::optional(cpu_time)) ? 'r' : '-';
  }
  return polls;
}

TEST(StopPollFilter, ReadsARunningProcessOnceASecond) {
  EXPECT_EQ(simulate_polls(std::vector(14, 100)), "rr---------r--");
}

TEST(StopPollFilter, ReadsAProcessThatMayHaveStopped) {
  EXPECT_EQ(simulate_polls({100, 100, 100, 80, 0, 0, 50, 100}), "rr-rrrr-");
  EXPECT_EQ(simulate_polls({400, 400, 400, 200, 0}), "rr-rr");
  EXPECT_EQ(simulate_polls({50, 50, 50, 50}), "rrrr");
}

TEST(StopPollFilter, ReadsAProcessThatHasExited) { EXPECT_EQ(simulate_polls({100, 100, 100, -1}), "rr-r"); }

}  // namespace
}  // namespace tgfs::process
