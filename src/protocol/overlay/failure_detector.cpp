#include "protocol/overlay/failure_detector.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// For `stragglers=skip`. A lost packet is repaired, and a busy daemon runs, well within these.
constexpr Duration kEarlySilence = 60ms;
constexpr Duration kEarlyLateness = 400ms;
// In suspect timeouts. A busy daemon looks like a hung one, so these are much longer than a host's timeout.
constexpr int kFailedLatenessFactor = 2;
constexpr int kMaxLatenessFactor = 5;
// The default `timeout`. An operation awaits a silent host for a fraction of any further time.
constexpr Duration kMaxOrdinaryTimeout = 5s;
constexpr int kExtraSilenceDivisor = 5;

}  // namespace

void ObservedTimes::add_time(const RangeSet& daemons, Duration time) {
  if (daemons.empty()) return;
  observed_daemons_ |= daemons;
  RangeSet new_daemons = daemons;
  for (auto& [sum, group] : std::exchange(daemons_by_time_, {})) {
    if (const RangeSet observed = group & daemons; !observed.empty()) {
      daemons_by_time_[sum + time] |= observed;
      new_daemons -= observed;
      group -= observed;
    }
    if (!group.empty()) daemons_by_time_[sum] |= group;
  }
  if (!new_daemons.empty()) daemons_by_time_[time] |= new_daemons;
}

void ObservedTimes::erase_daemons(const RangeSet& daemons) {
  for (auto& [sum, group] : daemons_by_time_) group -= daemons;
  std::erase_if(daemons_by_time_, [](const auto& entry) { return entry.second.empty(); });
}

void ObservedTimes::erase_unobserved_daemons() {
  erase_daemons(find_daemons({}) - std::exchange(observed_daemons_, {}));
}

RangeSet ObservedTimes::find_daemons(Duration min_time) const {
  RangeSet daemons;
  for (auto position = daemons_by_time_.lower_bound(min_time); position != daemons_by_time_.end(); ++position)
    daemons |= position->second;
  return daemons;
}

void FailureDetector::record_stragglers(const Stragglers& stragglers, Duration interval) {
  silence_.add_time(stragglers.silent, interval);
  lateness_.add_time(stragglers.late, interval);
  unobserved_.add_time(
      stragglers.unobserved | ((stragglers.silent | stragglers.late) & unobserved_.find_daemons({})),
      interval);
  // A sum outlasts the gap between an operation and the health check that continues its observation.
  if ((time_since_erasure_ += interval) < timing_.heartbeat_interval) return;
  time_since_erasure_ = {};
  silence_.erase_unobserved_daemons();
  lateness_.erase_unobserved_daemons();
  unobserved_.erase_unobserved_daemons();
}

// A parent that was cut off reports healthy nodes, so its report alone never reaches a limit.
void FailureDetector::record_faults(const RangeSet& nodes) {
  if (!nodes.empty()) lateness_.add_time(nodes - lateness_.find_daemons({}), timing_.suspect_timeout);
}

// Invariant: lateness counts only without interruption. The node has responded, or its relay is late too.
void FailureDetector::record_change(const Stragglers& previous, const Stragglers& current) {
  const RangeSet interrupted = previous.late - current.late - current.silent;
  lateness_.erase_daemons(interrupted);
  record_responses(interrupted - current.unobserved);
}

void FailureDetector::record_responses(const RangeSet& daemons) {
  silence_.erase_daemons(daemons);
  lateness_.erase_daemons(daemons);
  unobserved_.erase_daemons(daemons);
}

RangeSet FailureDetector::select_stragglers(const Stragglers& stragglers, Duration min_silence,
                                            Duration min_lateness) const {
  RangeSet silent = silence_.find_daemons(min_silence);
  RangeSet late = lateness_.find_daemons(min_lateness);
  // Invariant: a failed subtree is awaited once, whatever its depth. The time that a bypass has taken to
  // reach a node counts, but only beside evidence about the node itself. A late relay is reported after two
  // hedge delays.
  if (!unobserved_.empty()) {
    silent |=
        silence_.find_daemons(timing_.get_host_timeout() * 2 / 3) & unobserved_.find_daemons(min_silence);
    late |= lateness_.find_daemons(timing_.heartbeat_interval) &
            unobserved_.find_daemons(min_lateness - 2 * timing_.hedge_delay);
  }
  return (stragglers.silent & silent) | (stragglers.late & late);
}

// Invariant: an operation gives up a daemon whose host acknowledges only once that daemon has been late for
// as long as the operation could wait, or for kMaxLatenessFactor suspect timeouts.
Duration FailureDetector::get_max_lateness(Duration timeout) const {
  // The observation starts after a probe, and must end before the nodes' deadline.
  return std::min(std::clamp(timeout - timing_.hedge_delay, timeout / 2, timeout * 4 / 5),
                  kMaxLatenessFactor * timing_.suspect_timeout);
}

Duration FailureDetector::get_max_silence(Duration timeout) const {
  const Duration extra_time = std::max(timeout - kMaxOrdinaryTimeout, Duration{}) / kExtraSilenceDivisor;
  return std::min(get_max_lateness(timeout), timing_.get_host_timeout() + extra_time);
}

RangeSet FailureDetector::find_expired(const Stragglers& stragglers, Duration timeout) const {
  return select_stragglers(stragglers, get_max_silence(timeout), get_max_lateness(timeout));
}

void FailureDetector::record_verdict(const RangeSet& nodes, const Stragglers& stragglers, TimePoint now) {
  while (!verdicts_.empty() && now - verdicts_.front().time >= kMaxLatenessFactor * timing_.suspect_timeout)
    verdicts_.pop_front();
  verdicts_.push_back({now, nodes & stragglers.silent, nodes - stragglers.silent});
}

// Invariant: all operations count a node's wait from the same start, so a long `timeout` awaits it once too.
RangeSet FailureDetector::find_awaited_suspects(Duration timeout, TimePoint now) const {
  RangeSet nodes;
  if (timeout <= kMaxOrdinaryTimeout) return nodes;
  for (const auto& [time, silent, late] : verdicts_) {
    if (now - time + timing_.get_host_timeout() < get_max_silence(timeout)) nodes |= silent;
    if (now - time + kFailedLatenessFactor * timing_.suspect_timeout < get_max_lateness(timeout))
      nodes |= late;
  }
  return nodes;
}

RangeSet FailureDetector::find_skippable(const Stragglers& stragglers) const {
  return select_stragglers(stragglers, kEarlySilence, kEarlyLateness);
}

// Invariant: no operation's timeout decides a daemon's health, which all operations share.
RangeSet FailureDetector::find_failed(const Stragglers& stragglers) const {
  return select_stragglers(stragglers, timing_.get_host_timeout(),
                           kFailedLatenessFactor * timing_.suspect_timeout);
}

}  // namespace tgfs
