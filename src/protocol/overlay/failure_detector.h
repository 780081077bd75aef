// Decides, for the front end, when a straggler is no longer awaited. Relays only report what they observe,
// because a relay cannot tell a lost host from its own loss. See journal/late-is-not-dead.md.
#pragma once

#include <deque>
#include <map>

#include "protocol/overlay/stragglers.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

// Sums, for each daemon, the time for which it has been observed. Its cost depends on the number of distinct
// sums and of ranges, not on that of the daemons.
class ObservedTimes {
 public:
  void add_time(const RangeSet& daemons, Duration time);
  void erase_daemons(const RangeSet& daemons);
  // Erases the daemons that `add_time` has not named since the previous call.
  void erase_unobserved_daemons();
  RangeSet find_daemons(Duration min_time) const;
  bool empty() const { return daemons_by_time_.empty(); }

 private:
  std::map<Duration, RangeSet> daemons_by_time_;  // Disjoint and not empty.
  RangeSet observed_daemons_;
};

class FailureDetector {
 public:
  explicit FailureDetector(const Timing& timing) : timing_(timing) {}

  // `stragglers` were observed for `interval`, through relays that have all been responsive.
  void record_stragglers(const Stragglers& stragglers, Duration interval);
  // For nodes on which a parent's heartbeats have failed for Timing::suspect_timeout.
  void record_faults(const RangeSet& nodes);
  // The stragglers of one operation have changed from `previous` to `current`.
  void record_change(const Stragglers& previous, const Stragglers& current);
  void record_responses(const RangeSet& daemons);

  // Returns those of `stragglers` that an operation with `timeout` no longer awaits.
  RangeSet find_expired(const Stragglers& stragglers, Duration timeout) const;
  // The same for `stragglers=skip`.
  RangeSet find_skippable(const Stragglers& stragglers) const;
  // Returns those of `stragglers` that no new operation awaits.
  RangeSet find_failed(const Stragglers& stragglers) const;
  // `nodes`, which are among `stragglers`, become suspect at `now`.
  void record_verdict(const RangeSet& nodes, const Stragglers& stragglers, TimePoint now);
  // Returns the suspect nodes that have been unresponsive for less than an operation with `timeout` waits.
  RangeSet find_awaited_suspects(Duration timeout, TimePoint now) const;
  // Returns the daemons that have recently been in Stragglers::unobserved for a hedge delay.
  RangeSet find_long_unobserved() const { return unobserved_.find_daemons(timing_.hedge_delay); }
  // Returns the daemons that have recently been stragglers, and have not responded since.
  RangeSet find_doubted() const { return silence_.find_daemons({}) | lateness_.find_daemons({}); }
  bool is_idle() const { return silence_.empty() && lateness_.empty() && unobserved_.empty(); }

 private:
  struct Verdict {
    TimePoint time;
    RangeSet silent;
    RangeSet late;
  };

  // For how long an operation with `timeout` awaits a silent node, and a late one.
  Duration get_max_silence(Duration timeout) const;
  Duration get_max_lateness(Duration timeout) const;
  RangeSet select_stragglers(const Stragglers& stragglers, Duration min_silence, Duration min_lateness) const;

  Timing timing_;
  ObservedTimes silence_;
  ObservedTimes lateness_;
  ObservedTimes unobserved_;      // Includes the silence and lateness that have followed.
  std::deque<Verdict> verdicts_;  // The recent ones, oldest first.
  Duration time_since_erasure_{};
};

}  // namespace tgfs
