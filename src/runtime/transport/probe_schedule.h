// Decides when to probe the links on which a response is due. It has no I/O and reads no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/common/environment.h"

namespace tgfs {

// A needless probe costs both daemons about as much as a request. So the first one follows when nearly all
// recent responses had arrived, and the later ones at intervals in proportion to the wait.
class ProbeSchedule {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(2);
  static constexpr Duration kMaxFirstDelay = std::chrono::milliseconds(40);
  // A responsive peer gets no probe after a longer interval, because TCP would be as fast.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(200);

  // Waits on one link can overlap. The other calls do nothing for a link without a wait.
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
  // The link has lost a packet, so its wait does not show how long responses take.
  void record_loss(LinkId link);

  // Returns the links that are to be probed now.
  std::vector<LinkId> take_due_links(TimePoint now);
  // No probe is due earlier.
  TimePoint get_wakeup() const { return wakeup_; }

 private:
  struct Wait {
    uint32_t count = 0;
    bool is_sample = true;  // For `first_delay_`.
    Duration round_trip_time{};
    TimePoint start_time;
    TimePoint probe_time = kNever;
    TimePoint unconfirmed_time = kNever;  // Of the first probe since the last confirmation.
  };

  Wait* find_wait(LinkId link);
  Duration get_first_delay(const Wait& wait) const;
  Duration get_min_interval(const Wait& wait) const;
  void set_probe_time(Wait& wait, TimePoint time);

  absl::flat_hash_map<LinkId, Wait> waits_;
  Duration first_delay_ = kMaxFirstDelay / 2;
  TimePoint wakeup_ = kNever;
};

}  // namespace tgfs
