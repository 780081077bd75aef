#include "runtime/transport/background_sender.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// A little more than 1 MiB.
constexpr int kMaxBurstsPerTurn = 17;

// Only for this long after a pause, so that a write alone keeps its share of an overloaded host.
constexpr Duration kBackoffPeriod = 250ms;
// One competitor, such as a rank that spins on each core, causes less.
constexpr Duration kMaxToleratedDelay = 3ms;
constexpr int kBackoffFactor = 16;
// A daemon that does not sleep sends for a whole time slice.
constexpr Duration kMinBackoff = 20us;
constexpr Duration kMaxBackoff = 100ms;

}  // namespace

Duration compute_send_backoff(Duration scheduling_delay, Duration time_since_pause) {
  if (time_since_pause >= kBackoffPeriod) return {};
  return std::clamp(kBackoffFactor * (scheduling_delay - kMaxToleratedDelay), kMinBackoff, kMaxBackoff);
}

void BackgroundSender::add_link(const std::shared_ptr<Link>& link) {
  if (has_link(*link)) return;
  links_.emplace_back(link->get_id(), link);
  if (links_.size() == 1) schedule_burst(std::max({burst_time_, pause_end_, Clock::now()}));
}

bool BackgroundSender::has_link(const Link& link) const {
  return std::ranges::any_of(links_, [&link](const auto& entry) { return entry.first == link.get_id(); });
}

void BackgroundSender::pause_until(TimePoint end) {
  if (std::exchange(pause_end_, end) > end) schedule_burst(end);
}

void BackgroundSender::schedule_burst(TimePoint time) {
  burst_time_ = time;
  if (!links_.empty()) timer_->set_expiry(time);
}

// A link whose socket is full leaves the list until it is writable, so a slow peer delays no other.
void BackgroundSender::send_burst() {
  const TimePoint start_time = Clock::now();
  if (start_time < pause_end_) return schedule_burst(pause_end_);
  scheduling_delay_ += start_time - burst_time_;
  const std::shared_ptr<Link> link = links_.front().second.lock();
  if (!link || !link->send_background_burst()) {
    links_.pop_front();
  } else if (++burst_count_ == kMaxBurstsPerTurn) {
    links_.splice(links_.end(), links_, links_.begin());
  } else {
    return schedule_burst(Clock::now());
  }
  burst_count_ = 0;
  schedule_burst(Clock::now() +
                 compute_send_backoff(std::exchange(scheduling_delay_, {}), start_time - pause_end_));
}

}  // namespace tgfs
