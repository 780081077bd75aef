// Finds the front end's children that keep replying late. The plan moves their children on other hosts away.
// See journal/shared-machines.md.
#pragma once

#include <map>

#include "base/common/time.h"
#include "base/sets/range_set.h"

namespace tgfs {

class SlowRelays {
 public:
  // A relay without a late reply for this long starts anew.
  static constexpr Duration kRecoveryTime = std::chrono::seconds(30);

  // Each of `relays` has just sent a late reply. The front end has `relay_count` relays as children.
  // Also ends the slowness of the relays that have recovered.
  void record_late_replies(const RangeSet& relays, size_t relay_count, TimePoint now);
  const RangeSet& get_relays() const { return slow_relays_; }

 private:
  struct Lateness {
    TimePoint time;  // Of the last one that has counted.
    int count = 0;
  };

  void remove_recovered_relays(TimePoint now);

  std::map<uint64_t, Lateness> lateness_;  // By relay.
  RangeSet slow_relays_;
};

}  // namespace tgfs
