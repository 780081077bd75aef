// Decides when to probe the links on which a response is due. It has no I/O and reads no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/common/environment.h"

namespace tgfs {

// A needless probe costs both daemons about as much as a request. So the first one follows when nearly all
// recent responses had arrived, or nearly all of the current ones have. Later probes follow at intervals in
// proportion to the wait. After a loss, a peer gets only the time that the answer to a probe takes.
//
// Datagrams have no congestion control, and a congested network makes every response late. So all links share
// a budget of probes, which responses, repairs and time refill. See journal/packet-loss.md.
class ProbeSchedule {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(2);
  static constexpr Duration kInitialFirstDelay = std::chrono::milliseconds(20);
  // Bounds the estimates and the intervals for a responsive peer, because TCP would be as fast.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(200);
  static constexpr int kMaxBurstProbeCount = 16;
  static constexpr int kMaxEarlyProbeCount = 2;  // While many responses are due. The rest is for stragglers.
  static constexpr int kResponsesPerProbe = 4;
  static constexpr Duration kRefillInterval = std::chrono::milliseconds(20);  // For one probe.

  // Waits on one link can overlap. The other calls schedule nothing for a link without a wait.
  void begin_wait(LinkId link, Duration round_trip_time, TimePoint now);
  void end_wait(LinkId link, TimePoint now);
  void remove_link(LinkId link);
  bool has_waits() const { return !waits_.empty(); }

  // The link has completed its handshake, and sent its messages.
  void record_connection(LinkId link, Duration round_trip_time, TimePoint now);
  void record_output(LinkId link, TimePoint now);
  // The rest of the message is due at once.
  void record_partial_message(LinkId link, TimePoint now);
  // The peer has answered a probe, and nothing is missing in either direction.
  void record_confirmation(LinkId link, TimePoint now);
  void record_loss(LinkId link, TimePoint now);
  // A link whose host is silent gets only the probes that leave the reserve to the other links.
  void set_host_silent(LinkId link, bool is_silent, TimePoint now);
  // Returns whether any link has lately lost a packet.
  bool is_lossy(TimePoint now) const { return now < lossy_until_; }

  // Returns the links that are to be probed now.
  std::vector<LinkId> take_due_links(TimePoint now);
  // No probe is due earlier.
  TimePoint get_wakeup() const {
    return std::min(std::max(wakeup_, get_budget_time(false)),
                    std::max(silent_wakeup_, get_budget_time(true)));
  }

 private:
  struct Wait {
    uint32_t count = 0;
    Duration round_trip_time{};
    TimePoint start_time;  // Of the newest wait.
    // The next response's delay from this time adjusts `first_delay_`. kNever after a loss or a handshake.
    TimePoint sample_start_time = kNever;
    TimePoint probe_time = kNever;
    TimePoint unconfirmed_time = kNever;  // Of the first probe since the last confirmation.
    bool is_host_silent = false;
  };

  Wait* find_wait(LinkId link);
  void remove_wait(LinkId link);
  // Returns the time from which the budget allows a probe.
  TimePoint get_budget_time(bool is_host_silent) const;
  void refill_budget(Duration time, TimePoint now);
  void schedule_stragglers(TimePoint now);
  Duration get_first_delay(const Wait& wait, TimePoint now) const;
  Duration get_min_interval(const Wait& wait, TimePoint now) const;
  void set_probe_time(Wait& wait, TimePoint time);

  absl::flat_hash_map<LinkId, Wait> waits_;
  // Until the confirmation. An entry outlasts its wait, because a queued probe is answered after the
  // response.
  absl::flat_hash_map<LinkId, TimePoint> last_probe_times_;
  size_t max_link_count_ = 0;     // Of `waits_`, since it was last empty.
  size_t silent_link_count_ = 0;  // Of `waits_`.
  Duration first_delay_ = kInitialFirstDelay;
  Duration confirmation_delay_{};  // From a probe to its answer, smoothed.
  TimePoint lossy_until_;
  TimePoint refill_time_;  // When the budget will be full again.
  TimePoint wakeup_ = kNever;
  TimePoint silent_wakeup_ = kNever;  // For the links whose hosts are silent.
};

}  // namespace tgfs
