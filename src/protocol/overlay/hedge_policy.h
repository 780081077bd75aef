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
      : keepalive_interval_(timing.get_keepalive_interval()),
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
  // would take seconds, and delay their replies and every deadline.
  // `is_urgent` skips the backoff.
  bool can_hedge(TimePoint now, bool is_urgent) const {
    return rate_limit_time_ < now + keepalive_interval_ / 4 && (is_urgent || now >= hedge_time_ + backoff_);
  }
  // Under load, hedges cause more hedges. So each one doubles the wait for the next, until one succeeds.
  void record_hedge(TimePoint now, size_t link_count) {
    rate_limit_time_ = std::max(rate_limit_time_, now) +
                       keepalive_interval_ * static_cast<int64_t>(link_count) / kLinksPerInterval;
    backoff_ -= std::min(backoff_, (now - std::exchange(hedge_time_, now)) / kBackoffDecayDivisor);
    backoff_ = std::min(2 * (backoff_ + keepalive_interval_), kMaxBackoffFactor * keepalive_interval_);
  }
  // A hedge has delivered all nodes of its relay, which is still silent.
  void record_success() { backoff_ = {}; }

 private:
  static constexpr int64_t kLinksPerInterval = 32;
  static constexpr int kBackoffDecayDivisor = 10;
  static constexpr int kMaxBackoffFactor = 20;

  Duration keepalive_interval_;
  Duration max_lateness_;
  Duration peak_lateness_;
  TimePoint rate_limit_time_;
  TimePoint hedge_time_;
  Duration backoff_{};
};

}  // namespace tgfs
