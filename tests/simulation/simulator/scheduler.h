// Virtual time, the event queue and the only source of randomness of a simulation.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include "base/common/time.h"

namespace tgfs::simulation {

using namespace std::chrono_literals;

// A position in the total order of observations, which is finer than virtual time.
using Step = uint64_t;
inline constexpr Step kNoStep = UINT64_MAX;

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Scheduler {
 public:
  Scheduler(uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  TimePoint get_time() const { return now_; }
  Step take_step() { return ++step_; }
  uint64_t get_event_count() const { return event_count_; }

  // Events with equal times run in the order of these calls.
  void schedule_at(TimePoint time, std::function<void()> event);
  void schedule_after(Duration delay, std::function<void()> event) {
    schedule_at(now_ + delay, std::move(event));
  }
  // Runs events until `condition` holds, `timeout` passes or a violation is reported. Returns `condition()`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);
  void discard_events() { events_.clear(); }

  // Called from within blocking work: its thread does not return before `time`.
  void block_worker_until(TimePoint time) { worker_end_ = std::max(worker_end_, time); }
  TimePoint take_worker_end() { return std::max(now_, std::exchange(worker_end_, {})); }

  uint32_t draw_below(size_t limit) { return static_cast<uint32_t>(random_() % limit); }
  bool draw_percent(uint32_t percent) { return draw_below(100) < percent; }
  // Short durations are as likely as long ones: the logarithm is uniform.
  Duration draw_duration(Duration minimum, Duration maximum);
  template <typename Value>
  Value draw_one(std::initializer_list<Value> values) {
    return values.begin()[draw_below(values.size())];
  }

  bool is_tracing() const { return is_tracing_; }
  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_)
      fmt::print("{}\n", prepend_time(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  // Records the first violated condition, which ends the simulation. Returns `condition`.
  template <typename... Arguments>
  bool check(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition && !violation_)
      violation_ = prepend_time(fmt::format(format, std::forward<Arguments>(arguments)...));
    return condition;
  }
  const std::optional<std::string>& get_violation() const { return violation_; }

 private:
  static constexpr TimePoint kStartTime{1h};

  std::string prepend_time(std::string_view text) const;

  std::multimap<TimePoint, std::function<void()>> events_;
  TimePoint now_ = kStartTime;
  TimePoint worker_end_;
  Step step_ = 0;
  uint64_t event_count_ = 0;
  std::mt19937_64 random_;
  bool is_tracing_;
  std::optional<std::string> violation_;
};

}  // namespace tgfs::simulation
