#include "runtime/transport/probe_schedule.h"

#include <algorithm>

namespace tgfs {
namespace {

// The first delay is stable when one response in 33 is late.
constexpr int kIncreaseDivisor = 8;
constexpr int kDecreaseDivisor = 256;
// The fractions of the time so far that pass until the next probe.
constexpr int kConfirmedIntervalDivisor = 4;
constexpr int kUnconfirmedIntervalDivisor = 2;
constexpr Duration kMaxUnconfirmedInterval = std::chrono::seconds(1);

}  // namespace

void ProbeSchedule::begin_wait(LinkId link, Duration round_trip_time, TimePoint now) {
  Wait& wait = waits_[link];
  wait.is_sample &= ++wait.count == 1;
  wait.round_trip_time = round_trip_time;
  wait.start_time = now;
  set_probe_time(wait, std::min(wait.probe_time, now + get_first_delay(wait)));
}

void ProbeSchedule::end_wait(LinkId link, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr || --wait->count > 0) return;
  if (wait->is_sample) {
    const bool is_late = now - wait->start_time > get_first_delay(*wait);
    first_delay_ += is_late ? first_delay_ / kIncreaseDivisor : -first_delay_ / kDecreaseDivisor;
    first_delay_ = std::clamp(first_delay_, kMinInterval, kMaxFirstDelay);
  }
  remove_link(link);
}

void ProbeSchedule::remove_link(LinkId link) {
  waits_.erase(link);
  if (waits_.empty()) wakeup_ = kNever;
}

void ProbeSchedule::record_connection(LinkId link, Duration round_trip_time, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  *wait = {.count = wait->count, .is_sample = false, .round_trip_time = round_trip_time, .start_time = now};
  record_output(link, now);
}

void ProbeSchedule::record_output(LinkId link, TimePoint now) {
  if (Wait* wait = find_wait(link))
    set_probe_time(*wait, std::min(wait->probe_time, now + get_first_delay(*wait)));
}

void ProbeSchedule::record_partial_message(LinkId link, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  wait->unconfirmed_time = now;
  set_probe_time(*wait, now + get_min_interval(*wait));
}

void ProbeSchedule::record_confirmation(LinkId link, TimePoint now) {
  Wait* wait = find_wait(link);
  if (wait == nullptr) return;
  wait->unconfirmed_time = kNever;
  const Duration interval = (now - wait->start_time) / kConfirmedIntervalDivisor;
  set_probe_time(*wait, interval > kMaxInterval ? kNever : now + std::max(interval, get_min_interval(*wait)));
}

void ProbeSchedule::record_loss(LinkId link) {
  if (Wait* wait = find_wait(link)) wait->is_sample = false;
}

std::vector<LinkId> ProbeSchedule::take_due_links(TimePoint now) {
  std::vector<LinkId> links;
  wakeup_ = kNever;
  for (auto& [link, wait] : waits_) {
    if (wait.probe_time <= now) {
      links.push_back(link);
      wait.unconfirmed_time = std::min(wait.unconfirmed_time, now);
      const Duration interval =
          std::min((now - wait.unconfirmed_time) / kUnconfirmedIntervalDivisor, kMaxUnconfirmedInterval);
      wait.probe_time = now + std::max(interval, get_min_interval(wait));
    }
    wakeup_ = std::min(wakeup_, wait.probe_time);
  }
  return links;
}

ProbeSchedule::Wait* ProbeSchedule::find_wait(LinkId link) {
  const auto position = waits_.find(link);
  return position == waits_.end() ? nullptr : &position->second;
}

Duration ProbeSchedule::get_first_delay(const Wait& wait) const {
  return first_delay_ + 2 * wait.round_trip_time;
}

// Peers that respond late may also be late to answer a probe.
Duration ProbeSchedule::get_min_interval(const Wait& wait) const {
  return std::max(kMinInterval, first_delay_ / 4) + 2 * wait.round_trip_time;
}

void ProbeSchedule::set_probe_time(Wait& wait, TimePoint time) {
  wait.probe_time = time;
  wakeup_ = std::min(wakeup_, time);
}

}  // namespace tgfs
