#include "simulator/scheduler.h"

#include <cmath>

namespace tgfs::simulation {

void Scheduler::schedule_at(TimePoint time, std::function<void()> event) {
  events_.emplace(std::max(time, now_), std::move(event));
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr uint64_t kMaxSimultaneousEventCount = 2'000'000;
  const TimePoint deadline = now_ + timeout;
  uint64_t simultaneous_event_count = 0;
  while (!violation_ && !condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      break;
    }
    const auto event = events_.extract(events_.begin());
    simultaneous_event_count = event.key() == now_ ? simultaneous_event_count + 1 : 0;
    check(simultaneous_event_count < kMaxSimultaneousEventCount,
          "liveness: a state machine is in a busy loop");
    now_ = event.key();
    ++event_count_;
    event.mapped()();
  }
  return condition();
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

Duration Scheduler::draw_duration(Duration minimum, Duration maximum) {
  constexpr uint32_t kResolution = 1 << 20;
  const double exponent = static_cast<double>(draw_below(kResolution)) / kResolution;
  return std::chrono::duration_cast<Duration>(minimum *
                                              std::pow(to_seconds(maximum) / to_seconds(minimum), exponent));
}

std::string Scheduler::prepend_time(std::string_view text) const {
  return fmt::format("[{:.6f}] {}", to_seconds(now_ - kStartTime), text);
}

}  // namespace tgfs::simulation
