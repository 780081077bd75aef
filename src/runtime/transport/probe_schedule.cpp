#include "runtime/transport/probe_schedule.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tgfs {
namespace {

// The first delay is stable when one response in 33 is late.
constexpr int kIncreaseDivisor = 8;
constexpr int kDecreaseDivisor = 256;
constexpr int kSmoothingDivisor = 8;
constexpr Duration kLossMemory = std::chrono::seconds(10);
// The last links that a daemon awaits, at most this fraction of them, are stragglers.
constexpr size_t kStragglerCountDivisor = 8;
// The whole budget is open to this fraction of the links, and to this many.
constexpr size_t kReserveCountDivisor = 4;
constexpr size_t kMinReserveLinkCount = 4;
// The fractions of the time so far that pass until the next probe.
constexpr int kStragglerIntervalDivisor = 8;
constexpr int kConfirmedIntervalDivisor = 4;
constexpr int kUnconfirmedIntervalDivisor = 2;
constexpr Duration kMaxUnconfirmedInterval = std::chrono::seconds(1);

}  // namespace

void ProbeSchedule::begin_wait(LinkId link, Duration round_trip_time, TimePoint now) {
  Wait& wait = waits_[link];
  if (++wait.count == 1) wait.sample_start_time = now;
  wait.round_trip_time = round_trip_time;
  wait.start_time = now;
  max_link_count_ = std::max(max_link_count_, waits_.size());
  set_probe_time(wait, std::min(wait.probe_time, now + get_first_delay(wait, now)));
}

void ProbeSchedule::end_wait(LinkId link, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  refill_budget(kRefillInterval / kResponsesPerProbe, now);
  if (wait->sample_start_time != kNever) {
    const bool is_late = now - wait->sample_start_time > first_delay_ + 2 * wait->round_trip_time;
    first_delay_ += is_late ? first_delay_ / kIncreaseDivisor : -first_delay_ / kDecreaseDivisor;
    first_delay_ = std::clamp(first_delay_, kMinInterval, kMaxInterval);
  }
  if (--wait->count > 0) {
    // A link that keeps delivering responses needs no probes.
    wait->sample_start_time = now;
    wait->unconfirmed_time = kNever;
    return set_probe_time(*wait, now + get_first_delay(*wait, now));
  }
  remove_wait(link);
  schedule_stragglers(now);
}

void ProbeSchedule::set_host_silent(LinkId link, bool is_silent, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr || std::exchange(wait->is_host_silent, is_silent) == is_silent) return;
  is_silent ? ++silent_link_count_ : --silent_link_count_;
  set_probe_time(*wait, wait->probe_time);
  schedule_stragglers(now);
}

void ProbeSchedule::schedule_stragglers(TimePoint now) {
  if (waits_.size() - silent_link_count_ > std::max<size_t>(max_link_count_ / kStragglerCountDivisor, 1))
    return;
  for (auto& [link, wait] : waits_) {
    if (wait.probe_time == kNever || wait.unconfirmed_time != kNever) continue;
    const Duration interval = std::max((now - wait.start_time) / kStragglerIntervalDivisor,
                                       kMinInterval + 2 * wait.round_trip_time);
    set_probe_time(wait, std::min(wait.probe_time, now + interval));
  }
}

void ProbeSchedule::remove_link(LinkId link) {
  last_probe_times_.erase(link);
  remove_wait(link);
}

void ProbeSchedule::remove_wait(LinkId link) {
  if (const auto entry = waits_.extract(link); entry && entry.mapped().is_host_silent) --silent_link_count_;
  if (!waits_.empty()) return;
  wakeup_ = silent_wakeup_ = kNever;
  max_link_count_ = 0;
}

void ProbeSchedule::record_connection(LinkId link, Duration round_trip_time, TimePoint now) {
  last_probe_times_.erase(link);
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  set_host_silent(link, false, now);
  *wait = {.count = wait->count, .round_trip_time = round_trip_time, .start_time = now};
  record_output(link, now);
}

void ProbeSchedule::record_output(LinkId link, TimePoint now) {
  if (Wait* wait = find_wait(link))
    set_probe_time(*wait, std::min(wait->probe_time, now + get_first_delay(*wait, now)));
}

void ProbeSchedule::record_partial_message(LinkId link, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  wait->unconfirmed_time = now;
  set_probe_time(*wait, now + get_min_interval(*wait, now));
}

void ProbeSchedule::record_confirmation(LinkId link, TimePoint now) {
  if (const auto probe = last_probe_times_.extract(link)) {
    const Duration delay = std::min(now - probe.mapped(), kMaxInterval);
    confirmation_delay_ += (delay - confirmation_delay_) / kSmoothingDivisor;
  }
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  wait->unconfirmed_time = kNever;
  const Duration interval = (now - wait->start_time) / kConfirmedIntervalDivisor;
  set_probe_time(*wait,
                 interval > kMaxInterval ? kNever : now + std::max(interval, get_min_interval(*wait, now)));
}

void ProbeSchedule::record_loss(LinkId link, TimePoint now) {
  lossy_until_ = now + kLossMemory;
  // About as many requests are lost, whose repair only the peer sees.
  refill_budget(2 * kRefillInterval, now);
  if (Wait* wait = find_wait(link)) wait->sample_start_time = kNever;
}

std::vector<LinkId> ProbeSchedule::take_due_links(TimePoint now) {
  // A link whose probes have had no answer for the longest time is the least likely to gain from another.
  std::vector<std::pair<TimePoint, LinkId>> due_links;
  for (const auto& [link, wait] : waits_) {
    if (wait.probe_time <= now) due_links.emplace_back(wait.unconfirmed_time, link);
  }
  std::ranges::sort(due_links, std::greater());
  std::vector<LinkId> links;
  for (const auto& [unconfirmed_time, link] : due_links) {
    Wait& wait = waits_.at(link);
    if (now < get_budget_time(wait.is_host_silent)) continue;
    refill_time_ = std::max(refill_time_, now) + kRefillInterval;
    links.push_back(link);
    last_probe_times_[link] = now;
    wait.unconfirmed_time = std::min(unconfirmed_time, now);
    const Duration interval =
        std::min((now - wait.unconfirmed_time) / kUnconfirmedIntervalDivisor, kMaxUnconfirmedInterval);
    wait.probe_time = now + std::max(interval, get_min_interval(wait, now));
  }
  wakeup_ = silent_wakeup_ = kNever;
  for (auto& [link, wait] : waits_) set_probe_time(wait, wait.probe_time);
  return links;
}

TimePoint ProbeSchedule::get_budget_time(bool is_host_silent) const {
  const bool has_reserve =
      !is_host_silent && waits_.size() - silent_link_count_ <=
                             std::max(max_link_count_ / kReserveCountDivisor, kMinReserveLinkCount);
  return refill_time_ - ((has_reserve ? kMaxBurstProbeCount : kMaxEarlyProbeCount) - 1) * kRefillInterval;
}

void ProbeSchedule::refill_budget(Duration time, TimePoint now) {
  if (refill_time_ > now) refill_time_ -= time;
}

ProbeSchedule::Wait* ProbeSchedule::find_wait(LinkId link) {
  const auto position = waits_.find(link);
  return position == waits_.end() ? nullptr : &position->second;
}

// A queue delays many responses at once, so `first_delay_` needs a margin that grows with the queue.
Duration ProbeSchedule::get_first_delay(const Wait& wait, TimePoint now) const {
  const Duration delay =
      is_lossy(now) ? std::min(2 * confirmation_delay_, first_delay_) : first_delay_ + confirmation_delay_;
  return std::max(delay, kMinInterval) + 2 * wait.round_trip_time;
}

// Peers that respond late may also be late to answer a probe.
Duration ProbeSchedule::get_min_interval(const Wait& wait, TimePoint now) const {
  const Duration interval =
      is_lossy(now) ? std::min(confirmation_delay_, first_delay_ / 4) : first_delay_ / 4;
  return std::max(interval, kMinInterval) + 2 * wait.round_trip_time;
}

void ProbeSchedule::set_probe_time(Wait& wait, TimePoint time) {
  wait.probe_time = time;
  TimePoint& wakeup = wait.is_host_silent ? silent_wakeup_ : wakeup_;
  wakeup = std::min(wakeup, time);
}

}  // namespace tgfs
