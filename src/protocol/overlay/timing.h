// The intervals and timeouts of the overlay protocol.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/common/time.h"

namespace tgfs {

struct Timing {
  // A relay with an operation pending sends what it has at this interval.
  Duration progress_interval = std::chrono::milliseconds(100);
  // A relay that is silent for this long during an operation is bypassed; see HedgePolicy for when earlier.
  Duration hedge_delay = std::chrono::milliseconds(250);
  // A parent sends a heartbeat to a child that has been silent for this long.
  Duration heartbeat_interval = std::chrono::seconds(1);
  // A child that leaves a heartbeat unanswered for this long is hung. See LinkMonitor.
  Duration suspect_timeout = std::chrono::seconds(2);
  // A daemon that no parent has contacted for this long joins again.
  Duration rejoin_timeout = std::chrono::seconds(8);
  // A daemon whose join through a connected relay is unanswered for this long joins directly. Direct joins
  // delay the front end's other replies, so a short timeout makes a whole launch fall back
  // (journal/join-handshakes.md). The direct join starts at the next attempt, at most 13.5 s after the first.
  Duration relayed_join_timeout = std::chrono::seconds(11);
  // A daemon that has reached neither a parent nor the front end for this long exits.
  Duration orphan_timeout = std::chrono::minutes(10);
  // The most links that a daemon opens to bypass relays, besides those to its own children.
  size_t max_bypass_link_count = 128;
  // The same for a front end that has no proxy. The whole cluster may be overloaded, or the front end cut
  // off.
  size_t max_front_end_bypass_link_count = 512;

  // A relay with an operation pending sends a reply, if only an empty one, at least this often.
  Duration get_keepalive_interval() const { return hedge_delay / 5; }
  // While an operation waits, a parent checks its links at this interval.
  Duration get_tick_interval() const { return std::min(hedge_delay, heartbeat_interval) / 10; }
  // A host that has acknowledged nothing for this long is lost. With its detection, that takes about 1 s.
  Duration get_host_timeout() const { return suspect_timeout * 7 / 16; }
  // A front end without a roster awaits the daemons of a predecessor for this long. See Witness.
  Duration get_lost_daemon_wait() const { return heartbeat_interval * 3 / 2; }
  // The front end's own children try to join its successor this often, so it soon learns that it is one.
  Duration get_top_level_join_interval() const { return heartbeat_interval / 4; }
};

}  // namespace tgfs
