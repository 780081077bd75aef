// Decides when a silent relay is bypassed: from the measured lateness of relays' replies, and from its
// recent hedges. See journal/hedge-delay.md and journal/hedge-rate.md.
#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/overlay/timing.h"

namespace tgfs {

class HedgePolicy {
 public:
  explicit HedgePolicy(const Timing& timing)
      : max_burst_count_(timing.max_front_end_bypass_link_count),
        keepalive_interval_(timing.get_keepalive_interval()),
        max_lateness_((timing.hedge_delay - keepalive_interval_) / 2),
        peak_lateness_(keepalive_interval_) {}

  // The peak decays with operations, not with time, because a session is idle for most of its life.
  void record_operation() { peak_lateness_ -= peak_lateness_ / 8; }
  // `silence` is the time from a request, or from the previous reply to it, until a relay's reply.
  void record_silence(Duration silence) {
    peak_lateness_ = std::clamp(silence - keepalive_interval_, peak_lateness_, max_lateness_);
  }

  // Returns the silence after which a relay is bypassed: between 2/5 of Timing::hedge_delay and all of it.
  Duration get_delay() const {
    return keepalive_interval_ + std::max(2 * peak_lateness_, keepalive_interval_);
  }

  // A new link costs a TLS handshake on the event loop. When many relays are late at once, hedging them all
  // would take seconds, and delay their replies and every deadline. All bypasses share this token bucket.
  void record_links(TimePoint now, size_t link_count) {
    rate_limit_time_ = std::max(rate_limit_time_, now) + get_link_time(link_count);
  }
  // Returns whether the bucket has room for a hedge. That of a silent relay may exceed the rate by a burst.
  bool has_link_tokens(TimePoint now, bool is_silent) const {
    return rate_limit_time_ < now + (is_silent ? get_link_time(max_burst_count_) : keepalive_interval_ / 4);
  }
  bool has_backoff(TimePoint now) const { return now < hedge_time_ + backoff_; }
  // Under load, hedges cause more hedges. So each one doubles the wait for the next, until one succeeds.
  void record_hedge(TimePoint now) {
    backoff_ -= std::min(backoff_, (now - std::exchange(hedge_time_, now)) / kBackoffDecayDivisor);
    backoff_ = std::min(2 * (backoff_ + keepalive_interval_), kMaxBackoffFactor * keepalive_interval_);
  }
  // A hedge has delivered all nodes of its relay, which is still silent.
  void record_success() { backoff_ = {}; }

 private:
  static constexpr int64_t kLinksPerInterval = 32;
  static constexpr int kBackoffDecayDivisor = 10;
  static constexpr int kMaxBackoffFactor = 20;

  Duration get_link_time(size_t link_count) const {
    return keepalive_interval_ * static_cast<int64_t>(link_count) / kLinksPerInterval;
  }

  size_t max_burst_count_;
  Duration keepalive_interval_;
  Duration max_lateness_;
  Duration peak_lateness_;
  TimePoint rate_limit_time_;
  TimePoint hedge_time_;
  Duration backoff_{};
};

}  // namespace tgfs
