// Sends the background messages of a daemon's links, one link at a time and one burst between two polls.
//
// If all links advanced together, all children would have work when a read arrives, and would write their
// files at the same moment. This way, a pause leaves little work behind (journal/bulk-messages.md).
#pragma once

#include <list>
#include <memory>

#include "runtime/transport/link.h"

namespace tgfs {

// Returns the sleep after a link's turn, in which the daemon has waited `scheduling_delay` for a processor.
// It keeps the run queues short where many daemons share a host, so that the next read's pause spreads fast.
Duration compute_send_backoff(Duration scheduling_delay, Duration time_since_pause);

class BackgroundSender {
 public:
  explicit BackgroundSender(EventLoop& loop) : timer_(loop.create_timer([this] { send_burst(); })) {}

  // `link` has a background message, and its socket has taken all earlier output.
  void add_link(const std::shared_ptr<Link>& link);
  bool has_link(const Link& link) const;
  // As Environment::pause_background_messages.
  void pause_until(TimePoint end);

 private:
  void schedule_burst(TimePoint time);
  void send_burst();

  TimePoint pause_end_;
  TimePoint burst_time_;  // When the next one is due.
  std::list<std::pair<LinkId, std::weak_ptr<Link>>> links_;
  int burst_count_ = 0;  // These two are of the first link's turn.
  Duration scheduling_delay_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs
