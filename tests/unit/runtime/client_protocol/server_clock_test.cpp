#include "runtime/client_protocol/server_clock.h"

#include <gtest/gtest.h>

#include "runtime/client_protocol/frame.h"

namespace tgfs::client_protocol {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kClientTime{100h};
constexpr TimePoint kServerTime{7h};

class ServerClockTest : public testing::Test {
 protected:
  // A round trip of 2 ms that starts `age` after kClientTime, when the server's clock has moved by `step`
  // more.
  void add_round_trip(Duration age, Duration step = {}) {
    clock_.record_response(kClientTime + age, kServerTime + age + step + 1ms, kClientTime + age + 2ms);
  }
  // Returns by how much the converted time is early.
  std::optional<Duration> find_error(Duration age, Duration step = {}) const {
    const auto time = clock_.convert_start_time(kClientTime + age, 5s);
    return time ? std::optional(kServerTime + age + step - *time) : std::nullopt;
  }

  ServerClock clock_;
};

TEST_F(ServerClockTest, ConvertedTimeIsEarlyByTheTransitAndTheDrift) {
  EXPECT_EQ(find_error(0s), std::nullopt);
  add_round_trip(0s);
  EXPECT_GE(find_error(100s), 100ms);
  EXPECT_LE(find_error(100s), 102ms);
}

TEST_F(ServerClockTest, OldSampleNeedsARoundTrip) {
  add_round_trip(0s);
  EXPECT_EQ(find_error(1h), std::nullopt);
  add_round_trip(1h);
  EXPECT_LE(find_error(1h).value(), 2ms);
}

TEST_F(ServerClockTest, ResponseThatAnIdleClientReadsLateNeedsARoundTrip) {
  clock_.record_response(kClientTime, kServerTime, kClientTime + 1min);
  EXPECT_EQ(find_error(1min), std::nullopt);
}

TEST_F(ServerClockTest, WriteOverADistantLinkNeedsNoRoundTrip) {
  clock_.record_response(kClientTime, kServerTime + 40ms, kClientTime + 80ms);
  EXPECT_TRUE(clock_.convert_start_time(kClientTime + 1s, 200ms, /*must_wait=*/true));
}

TEST_F(ServerClockTest, NextResponseCorrectsAStepInEitherDirection) {
  add_round_trip(0s);
  for (const auto& [age, step] : {std::pair(10s, 6s), std::pair(20s, -6s)}) {
    add_round_trip(age, step);
    EXPECT_GE(find_error(age + 1s, step), 0ms);
    EXPECT_LE(find_error(age + 1s, step), 3ms);
  }
}

TEST(CallExpiryTest, CallExpiresBeforeTheTimerOfAClientWhoseClockIsFaster) {
  for (const Duration timeout : {10ms, 1000ms, 3'600'000ms}) {
    const Duration duration = compute_call_expiry(kServerTime, timeout) - kServerTime;
    EXPECT_LE(duration + duration / ClockMapping::kInverseDrift, timeout + kDeadlineTolerance);
    EXPECT_GE(duration, timeout * 99 / 100);
  }
}

}  // namespace
}  // namespace tgfs::client_protocol
