// Decides for how long the tree stops forwarding large writes, so that a read gets the processors and the
// links. A write loses no time while nobody reads. See journal/bulk-messages.md.
#pragma once

#include <map>

#include "protocol/overlay/operation.h"

namespace tgfs {

class WritePauses {
 public:
  static constexpr Duration kMaxPause = std::chrono::milliseconds(500);

  struct OperationFacts {
    const OperationBody& body;
    double node_fraction = 0;  // Of the session's nodes, which it asks.
    TimePoint deadline;
  };

  // Returns the pause that the operation's requests carry, which is 0 unless it is a read beside large
  // writes.
  Duration begin_operation(uint64_t id, const OperationFacts& facts, TimePoint now);
  void end_operation(uint64_t id, TimePoint now);

 private:
  Duration grant_pause(Duration expected_duration, TimePoint now);

  std::map<uint64_t, TimePoint> read_start_times_;  // Of the reads of most nodes.
  std::map<uint64_t, TimePoint> write_half_times_;  // When each large write has used half of its timeout.
  TimePoint last_write_time_ = TimePoint::min();
  Duration read_duration_ = std::chrono::milliseconds(20);  // Smoothed.
  TimePoint pause_end_;
  // Each pause advances it by a multiple of its length, which bounds the fraction of the time in pauses.
  TimePoint debt_end_;
};

}  // namespace tgfs
