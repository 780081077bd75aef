// Lets equal calls that wait at the same time share one trip through the tree. See journal/shared-trips.md.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/front_end/group_service.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct SharedCall {
  Digest key;  // Equal for calls that can stand for each other, which includes their timeout.
  TimePoint time;
  Duration timeout{};
  Duration healthy_trip_duration{};  // Only for a call that asks many nodes. See TripDurations.

  // How long a call waits for others while no equal trip is running.
  Duration get_max_idle_delay() const {
    return std::min<Duration>(timeout / 16, std::chrono::milliseconds(250));
  }
  // How long a call waits for others, and so the most that sharing takes from its timeout. A second trip
  // would only slow down nodes that are still busy with the first.
  Duration get_max_delay() const {
    return std::max(get_max_idle_delay(), std::min(3 * healthy_trip_duration, timeout / 4));
  }
  bool can_share(const SharedCall& other) const {
    return key == other.key && std::chrono::abs(time - other.time) <= get_max_delay();
  }
};

// Estimates how long a trip to many nodes takes if no member is stuck. Opens show that, because they await
// no member.
class TripDurations {
 public:
  explicit TripDurations(const LoadLimits& limits) : min_node_count_(limits.min_window_size / 2) {}

  void record_open(uint64_t node_count, Duration duration) {
    if (node_count > min_node_count_) estimate_ = std::max(duration, estimate_.value_or(Duration()) * 3 / 4);
  }
  // Returns 0 for a trip to few nodes, and `timeout` before the first open.
  Duration estimate_duration(uint64_t node_count, Duration timeout) const {
    return node_count > min_node_count_ ? estimate_.value_or(timeout) : Duration();
  }

 private:
  uint64_t min_node_count_;
  std::optional<Duration> estimate_;
};

template <typename Value>
class SharedTrips {
 public:
  // Makes the trip, within the deadline of its own call.
  using Starter = std::function<void(Callback<Value> on_done)>;

  explicit SharedTrips(Coordinator& coordinator) : coordinator_(coordinator) {}

  // Invariant: a call never joins a trip that has started, so its result is no older than the call. The trip
  // is that of the earliest call, so it ends by every caller's deadline.
  void join_trip(const SharedCall& call, Starter start, Callback<Value> on_done) {
    State& state = states_[call.key];
    if (!state.waiting.empty() && !(call.can_share(state.waiting.begin()->second.call) &&
                                    call.can_share(state.waiting.rbegin()->second.call)))
      start_trip(call.key);
    state.waiting.emplace(call.time, Waiter{call, std::move(start), std::move(on_done)});
    const TimePoint now = coordinator_.get_time();
    const size_t call_count = state.running_call_count + state.waiting.size();
    if (call_count >= state.expected_call_count || now >= state.expiry) {
      state.expected_call_count = call_count;
      state.expiry = call_count > 1 ? now + kConcurrencyLifetime : now;
    }
    update_timer(call.key);
  }

  bool has_waiting_call(const Digest& key) const {
    const auto position = states_.find(key);
    return position != states_.end() && !position->second.waiting.empty();
  }

 private:
  static constexpr Duration kConcurrencyLifetime = std::chrono::seconds(10);

  struct Waiter {
    SharedCall call;
    Starter start;
    Callback<Value> on_done;
  };

  struct State {
    std::multimap<TimePoint, Waiter> waiting;
    size_t running_call_count = 0;
    size_t expected_call_count = 0;  // The most calls that were pending at once, valid until `expiry`.
    TimePoint expiry;
    Duration trip_duration{};  // Of the latest trip.
    TimePoint trip_end_time;
    std::optional<Coordinator::TimerId> timer;
  };

  // Calls that arrive during a trip wait for its end. Where calls have lately come together, a trip also
  // waits for the expected ones, as long as they keep arriving. A single client never waits.
  void update_timer(const Digest& key) {
    State& state = states_.at(key);
    if (state.timer) coordinator_.cancel_timer(*std::exchange(state.timer, {}));
    if (state.waiting.empty()) {
      if (state.running_call_count == 0)
        state.timer = coordinator_.start_timer(state.expiry, [this, key] { states_.erase(key); });
      return;
    }
    const SharedCall& first = state.waiting.begin()->second.call;
    TimePoint time = first.time + first.get_max_delay();
    if (state.running_call_count == 0) {
      const bool is_full = state.waiting.size() >= state.expected_call_count;
      time = std::min({time, std::max(first.time, state.trip_end_time) + first.get_max_idle_delay(),
                       coordinator_.get_time() + (is_full ? Duration{} : state.trip_duration / 8)});
    }
    state.timer = coordinator_.start_timer(time, [this, key] { start_trip(key); });
  }

  void start_trip(const Digest& key) {
    State& state = states_.at(key);
    const Starter start = std::move(state.waiting.begin()->second.start);
    std::vector<Callback<Value>> callbacks;
    for (auto& [time, waiter] : std::exchange(state.waiting, {}))
      callbacks.push_back(std::move(waiter.on_done));
    state.running_call_count += callbacks.size();
    start([this, key, &state, callbacks, start_time = coordinator_.get_time()](const Result<Value>& result) {
      state.running_call_count -= callbacks.size();
      state.trip_end_time = coordinator_.get_time();
      state.trip_duration = state.trip_end_time - start_time;
      update_timer(key);
      for (const Callback<Value>& on_done : callbacks) on_done(result);
    });
  }

  Coordinator& coordinator_;
  std::map<Digest, State> states_;
};

}  // namespace tgfs
