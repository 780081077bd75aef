#include "protocol/overlay/link_monitor.h"

#include <gtest/gtest.h>

#include <cerrno>
#include <random>
#include <set>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 25ms;

enum class Condition : uint8_t { kHealthy, kPaused, kCutOff, kNoRoute, kDead, kNoDescriptors, kTransferring };
constexpr int kConditionCount = 7;

// A daemon, its host and the network, below a parent that probes at each tick.
class LinkModel {
 public:
  void run_tick(Condition condition) {
    now_ += kTick;
    condition_duration_ =
        std::exchange(condition_, condition) == condition ? condition_duration_ + kTick : kTick;
    if (!is_open_ && monitor_.get_state() == LinkState::kRefused) connect();
    monitor_.record_probe(now_);
    const bool is_cut_off = condition == Condition::kCutOff || condition == Condition::kNoRoute;
    host_silence_ = is_cut_off && is_open_ ? host_silence_ + kTick : Duration{};
    if (is_open_) deliver_events();
    monitor_.record_evidence(now_, {host_silence_, condition == Condition::kTransferring}, timing_);
    if (monitor_.needs_new_connection(now_, /*is_urgent=*/true, {}, timing_)) connect();
  }

  // Checks that the state has evidence since the last message, and that a lasting condition has its state.
  void check_state() const {
    const LinkState state = monitor_.get_state();
    const auto has_seen = [this](Condition condition) { return conditions_.contains(condition); };
    if (monitor_.is_silent()) EXPECT_TRUE(has_seen(Condition::kCutOff) || has_seen(Condition::kNoRoute));
    if (state == LinkState::kRefused) EXPECT_TRUE(has_seen(Condition::kDead));
    if (state == LinkState::kBlocked) EXPECT_TRUE(has_seen(Condition::kNoDescriptors));
    if (state == LinkState::kLost) EXPECT_GE(now_ - monitor_.get_message_time(), timing_.get_host_timeout());
    if (state == LinkState::kHung)
      EXPECT_GE(reachable_duration_, timing_.suspect_timeout - 4 * kTick * change_count_);
    if (condition_duration_ < 4s) return;
    if (condition_ == Condition::kHealthy) EXPECT_EQ(state, LinkState::kResponsive);
    if (condition_ == Condition::kDead) EXPECT_EQ(state, LinkState::kRefused);
    if (state == LinkState::kRefused) return;  // Only a message ends it.
    if (condition_ == Condition::kPaused) EXPECT_EQ(state, LinkState::kHung);
    if (condition_ == Condition::kCutOff || condition_ == Condition::kNoRoute)
      EXPECT_EQ(state, LinkState::kLost);
    if (condition_ == Condition::kTransferring || condition_ == Condition::kNoDescriptors)
      EXPECT_FALSE(monitor_.has_failed());
  }

  LinkState get_state() const { return monitor_.get_state(); }

 private:
  void connect() {
    monitor_.record_connection(now_);
    is_open_ = true;
    host_silence_ = {};
  }

  void close_connection(int code) {
    is_open_ = false;
    if (monitor_.record_close(now_, code)) connect();
  }

  void deliver_events() {
    if (!conditions_.contains(condition_) || condition_duration_ == kTick) ++change_count_;
    conditions_.insert(condition_);
    if (host_silence_ == Duration{}) reachable_duration_ += kTick;
    if (condition_ == Condition::kDead) close_connection(monitor_.has_response() ? ECONNRESET : ECONNREFUSED);
    if (condition_ == Condition::kNoRoute) close_connection(EHOSTUNREACH);
    if (condition_ == Condition::kNoDescriptors) close_connection(EMFILE);
    if (condition_ != Condition::kHealthy) return;
    monitor_.record_message(now_);
    conditions_.clear();
    reachable_duration_ = {};
    change_count_ = 0;
  }

  Timing timing_;
  LinkMonitor monitor_;
  Duration now_{};
  bool is_open_ = true;
  Duration host_silence_{};
  Condition condition_ = Condition::kHealthy;
  Duration condition_duration_{};
  // These three count from the last message.
  std::set<Condition> conditions_;
  Duration reachable_duration_{};
  int change_count_ = 0;
};

TEST(LinkMonitorTest, EachStateHasItsEvidenceInRandomHistories) {
  std::mt19937 random(1);
  std::set<LinkState> states;
  for (int history = 0; history < 300; ++history) {
    LinkModel model;
    for (int phase = 0; phase < 12; ++phase) {
      const auto condition = static_cast<Condition>(random() % kConditionCount);
      for (uint32_t count = 1 + random() % (random() % 2 == 0 ? 8 : 240); count > 0; --count) {
        model.run_tick(condition);
        model.check_state();
        ASSERT_FALSE(HasFailure()) << "history " << history << ", condition " << static_cast<int>(condition);
        states.insert(model.get_state());
      }
    }
  }
  EXPECT_EQ(states.size(), 8);
}

TEST(LinkMonitorTest, DelayedAcknowledgmentAndDistanceAreNoSilence) {
  LinkMonitor monitor;
  monitor.record_message(1s);
  monitor.record_evidence(2s, {.host_silence = 45ms}, {});
  EXPECT_EQ(monitor.get_state(), LinkState::kResponsive);
  monitor.record_evidence(2s, {.host_silence = 400ms, .round_trip_time = 200ms}, {});
  EXPECT_EQ(monitor.get_state(), LinkState::kResponsive);
  monitor.record_evidence(2s, {.host_silence = 70ms}, {});
  EXPECT_EQ(monitor.get_state(), LinkState::kSilent);
}

TEST(LinkMonitorTest, DaemonIsNotLateWhileAllAreAsSlow) {
  LinkMonitor monitor;
  monitor.record_message(1s);
  monitor.record_probe(1s);
  monitor.record_evidence(2s, {.load_delay = 1500ms}, {});
  EXPECT_EQ(monitor.get_state(), LinkState::kResponsive);
  monitor.record_evidence(2s, {}, {});
  EXPECT_EQ(monitor.get_state(), LinkState::kLate);
  EXPECT_EQ(monitor.record_message(2s), 1s);
}

TEST(LinkMonitorTest, UnacknowledgedProbeIsNoLatenessWhileAQueueMayHoldIt) {
  LinkMonitor monitor;
  monitor.record_message({});
  monitor.record_probe({});
  for (Duration now = kTick; now <= 500ms; now += kTick) {
    monitor.record_evidence(now, {.host_silence = now, .queue_delay = 250ms}, Timing{});
    EXPECT_FALSE(monitor.is_late());
  }
  EXPECT_TRUE(monitor.is_silent());
}

TEST(LinkMonitorTest, OwnDelayIsNoSilence) {
  LinkMonitor monitor;
  monitor.record_message({});
  monitor.record_evidence(10ms, {.host_silence = 600ms, .own_delay = 590ms}, Timing{});
  EXPECT_FALSE(monitor.is_silent());
  monitor.record_evidence(35ms, {.host_silence = 625ms}, Timing{});
  EXPECT_TRUE(monitor.is_silent());
}

}  // namespace
}  // namespace tgfs
