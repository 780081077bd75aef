#include "protocol/overlay/failure_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

TEST(ObservedTimesTest, MatchesOneSumForEachDaemon) {
  std::mt19937 random(1);
  const auto draw_daemons = [&] {
    const uint64_t first = random() % 32;
    return RangeSet::from_range(first, first + random() % 16) | RangeSet::from_value(random() % 48);
  };
  ObservedTimes times;
  std::map<uint64_t, Duration> sums;
  RangeSet observed;
  for (int step = 0; step < 5000; ++step) {
    const RangeSet daemons = draw_daemons();
    if (const uint32_t action = random() % 16; action == 0) {
      times.erase_daemons(daemons);
      daemons.for_each([&](uint64_t id) { sums.erase(id); });
    } else if (action == 1) {
      times.erase_unobserved_daemons();
      std::erase_if(sums, [&](const auto& entry) { return !observed.contains(entry.first); });
      observed = {};
    } else {
      times.add_time(daemons, action * 1ms);
      daemons.for_each([&](uint64_t id) { sums[id] += action * 1ms; });
      observed |= daemons;
    }
    const Duration min_time = random() % 100 * 1ms;
    RangeSet expected;
    for (const auto& [id, sum] : sums) {
      if (sum >= min_time) expected.insert(id);
    }
    ASSERT_EQ(times.find_daemons(min_time), expected) << step;
  }
}

class FailureDetectorTest : public testing::Test {
 protected:
  void observe_stragglers(const Stragglers& stragglers, Duration duration) {
    for (; duration > Duration{}; duration -= 10ms) detector_.record_stragglers(stragglers, 10ms);
  }

  const RangeSet silent_ = RangeSet::from_value(1);
  const RangeSet late_ = RangeSet::from_value(2);
  const Stragglers stragglers_{silent_, late_};
  FailureDetector detector_{Timing{}};
};

TEST_F(FailureDetectorTest, LateNodeOutlastsASilentOne) {
  observe_stragglers(stragglers_, 100ms);
  EXPECT_EQ(detector_.find_skippable(stragglers_), silent_);
  EXPECT_TRUE(detector_.find_expired(stragglers_, 5s).empty());
  observe_stragglers(stragglers_, 900ms);
  EXPECT_EQ(detector_.find_skippable(stragglers_), silent_ | late_);
  EXPECT_EQ(detector_.find_expired(stragglers_, 1s), silent_ | late_);
  EXPECT_EQ(detector_.find_expired(stragglers_, 5s), silent_);
  EXPECT_EQ(detector_.find_failed(stragglers_), silent_);
  observe_stragglers(stragglers_, 3s);
  EXPECT_EQ(detector_.find_failed(stragglers_), silent_ | late_);
  EXPECT_TRUE(detector_.find_expired(stragglers_, 30s).empty());
  observe_stragglers(stragglers_, 2s);
  EXPECT_EQ(detector_.find_expired(stragglers_, 30s), silent_);
}

TEST_F(FailureDetectorTest, TimeBelowAHungRelayCountsOnlyBesideTheNodesOwnLateness) {
  observe_stragglers({.unobserved = late_}, 10s);
  observe_stragglers({.late = late_}, 900ms);
  EXPECT_TRUE(detector_.find_failed(stragglers_).empty());
  observe_stragglers({.late = late_}, 100ms);
  EXPECT_EQ(detector_.find_failed(stragglers_), late_);
  detector_.record_change({.late = late_}, {});
  observe_stragglers({.late = late_}, 3s);
  EXPECT_TRUE(detector_.find_failed(stragglers_).empty());
}

TEST_F(FailureDetectorTest, VerdictNeedsACurrentObservation) {
  observe_stragglers(stragglers_, 5s);
  EXPECT_TRUE(detector_.find_failed({}).empty());
  detector_.record_responses(late_);
  EXPECT_EQ(detector_.find_failed(stragglers_), silent_);
  observe_stragglers({}, 2s);
  EXPECT_TRUE(detector_.is_idle());
}

TEST_F(FailureDetectorTest, RepeatedReportsOfAParentAreNoVerdict) {
  for (int count = 0; count < 10; ++count) detector_.record_faults(late_);
  EXPECT_TRUE(detector_.find_failed(stragglers_).empty());
  observe_stragglers({.late = late_}, 2s);
  EXPECT_EQ(detector_.find_failed(stragglers_), late_);
}

}  // namespace
}  // namespace tgfs
