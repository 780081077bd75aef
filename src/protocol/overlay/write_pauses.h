// Decides for how long the tree stops forwarding large writes and uploads, so that a read gets the processors
// and the links. A write loses no time while nobody reads. See journal/bulk-messages.md.
#pragma once

#include <map>

#include "protocol/overlay/peer_table.h"

namespace tgfs {

// The front end's part. A read asks for several times its expected duration, and returns the rest at its end.
class WritePauses {
 public:
  static constexpr Duration kMaxPause = std::chrono::milliseconds(500);

  struct OperationFacts {
    const OperationBody& body;
    double node_fraction = 0;  // Of the session's nodes, which it asks.
    TimePoint deadline;
    bool is_upload = false;  // As in Operation.
  };

  // Returns the pause that the operation's requests carry, which is 0 unless a read and a write are pending.
  Duration begin_operation(uint64_t id, const OperationFacts& facts, TimePoint now);
  // Returns whether this has shortened the pause.
  bool end_operation(uint64_t id, TimePoint now);
  TimePoint get_pause_end() const { return pause_end_; }

 private:
  struct Read {
    TimePoint start_time;
    TimePoint pause_end;  // As requested.
    bool asks_most_nodes = false;
  };

  TimePoint find_requested_end() const;
  Duration grant_pause(TimePoint requested_end, TimePoint now);

  std::map<uint64_t, Read> reads_;
  std::map<uint64_t, TimePoint> write_half_times_;          // When each write has used half of its timeout.
  Duration read_duration_ = std::chrono::milliseconds(20);  // Smoothed, of the reads of most nodes.
  TimePoint pause_end_;
  // Each pause advances it by a multiple of its length, which bounds the fraction of the time in pauses.
  TimePoint debt_end_;
};

// Sends `limit` to the relays among the children of `route`. One without a link awaits the end of its pause.
void send_pause_limit(Environment& environment, const PeerTable& peers, const Route& route, PauseLimit limit);

}  // namespace tgfs
