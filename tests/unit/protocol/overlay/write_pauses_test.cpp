#include "protocol/overlay/write_pauses.h"

#include <gtest/gtest.h>

#include "fake_environment.h"
#include "protocol/overlay/relay.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

class WritePausesTest : public testing::Test {
 protected:
  uint64_t begin_write(size_t size, Duration timeout = 1h) {
    const OperationBody write = WriteOperation{.request = {.data = std::string(size, 'x')}};
    EXPECT_EQ(pauses_.begin_operation(++id_, {write, 1, now_ + timeout}, now_), Duration());
    return id_;
  }

  Duration begin_read(double node_fraction = 1) {
    return pauses_.begin_operation(++id_, {ReadOperation(), node_fraction, now_ + 5s}, now_);
  }

  // Returns the length of the read's pause.
  Duration run_read(Duration duration, double node_fraction = 1) {
    const TimePoint start = now_;
    const Duration pause = begin_read(node_fraction);
    return pauses_.end_operation(id_, now_ += duration) ? pauses_.get_pause_end() - start : pause;
  }

  void train_duration(Duration duration) {
    for (int count = 0; count < 100; ++count) run_read(duration);
  }

  WritePauses pauses_;
  TimePoint now_{1h};
  uint64_t id_ = 0;
};

TEST_F(WritePausesTest, OnlyAReadBesideALargeWriteHasAPause) {
  train_duration(80ms);
  begin_write(10);
  EXPECT_EQ(run_read(80ms), Duration());
  const uint64_t write = begin_write(1 << 20);
  const Duration pause = run_read(80ms);
  EXPECT_GE(pause, 79ms);
  EXPECT_LE(pause, 160ms);
  now_ += 80ms;
  EXPECT_LT(run_read(1ms, /*node_fraction=*/0.01), 4ms);
  pauses_.end_operation(write, now_);
  now_ += 2s;
  EXPECT_EQ(run_read(80ms), Duration());
}

TEST_F(WritePausesTest, PauseLastsUntilTheEndOfTheLastRead) {
  train_duration(50ms);
  begin_write(1 << 20);
  EXPECT_GE(begin_read(), 150ms);
  const uint64_t first_read = id_;
  begin_read();
  EXPECT_FALSE(pauses_.end_operation(first_read, now_ += 50ms));
  EXPECT_TRUE(pauses_.end_operation(id_, now_ += 70ms));
  EXPECT_LE(pauses_.get_pause_end(), now_ + 10ms);
}

TEST_F(WritePausesTest, UploadCarriesThePauseOfAnEarlierRead) {
  train_duration(50ms);
  EXPECT_EQ(begin_read(), Duration());
  EXPECT_GE(pauses_.begin_operation(++id_, {OpenOperation(), 1, now_ + 5s, /*is_upload=*/true}, now_), 50ms);
}

TEST_F(WritePausesTest, ContinuousReadsLeaveAWriteAThirdOfTheTime) {
  train_duration(100ms);
  begin_write(1 << 20);
  const TimePoint start = now_;
  Duration paused_time{};
  for (int count = 0; count < 600; ++count) paused_time += std::min<Duration>(run_read(100ms), 100ms);
  EXPECT_LE(paused_time, (now_ - start) * 2 / 3 + 1s);
  EXPECT_GE(paused_time, (now_ - start) / 2);
}

TEST_F(WritePausesTest, WriteKeepsTheSecondHalfOfItsTimeout) {
  train_duration(100ms);
  begin_write(1 << 20, /*timeout=*/100ms);
  EXPECT_EQ(run_read(100ms), 50ms);
  EXPECT_EQ(run_read(100ms), Duration());
}

TEST_F(WritePausesTest, StuckReadsLengthenThePauseOnlyUpToItsLimit) {
  train_duration(5s);
  begin_write(1 << 20);
  EXPECT_LE(run_read(5s), WritePauses::kMaxPause);
}

TEST(WritePauses, RelayPausesForTheTimeOfTheRequest) {
  FakeEnvironment environment;
  Relay relay(environment, {.identity = {.role = Role::kRelay, .incarnation = 9}});
  const RoutePointer node = seal_route({.id = 0, .role = Role::kNode, .incarnation = 1, .address = "n0:1"});
  const RoutePointer route =
      seal_route({.id = 1, .role = Role::kRelay, .incarnation = 9, .address = "n1:1", .children = {node}});
  const Operation operation{.session = {.epoch = 1, .version = 1},
                            .number = kUnorderedOperationNumber,
                            .body = ReadOperation(),
                            .write_pause = 30ms};
  relay.handle_message(
      1, encode_value(Message(Request{.incarnation = 9,
                                      .time_limit = 1s,
                                      .route = RouteReference{route->digest, encode_route(*route)},
                                      .targets = route->nodes,
                                      .operation = encode_value(operation)})));
  EXPECT_EQ(environment.pause_end, environment.now + 30ms);
  for (const Duration limit : {10ms, 20ms}) {
    relay.handle_message(1, encode_value(Message(PauseLimit{limit})));
    EXPECT_EQ(environment.pause_end, environment.now + 10ms);
  }
}

}  // namespace
}  // namespace tgfs
