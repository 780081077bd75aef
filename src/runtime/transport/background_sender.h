// Sends the background messages of a daemon's links, one link at a time and one burst between two polls.
//
// If all links advanced together, all children would have work when a read arrives, and would write their
// files at the same moment. This way, a pause leaves little work behind (journal/bulk-messages.md).
#pragma once

#include <algorithm>
#include <list>
#include <memory>

#include "runtime/transport/link.h"

namespace tgfs {

class BackgroundSender {
 public:
  explicit BackgroundSender(EventLoop& loop) : timer_(loop.create_timer([this] { send_burst(); })) {}

  // `link` has a background message, and its socket has taken all earlier output.
  void add_link(const std::shared_ptr<Link>& link);
  bool has_link(const Link& link) const;
  // As Environment::pause_background_messages.
  void pause_until(TimePoint end) { pause_end_ = std::max(pause_end_, end); }

 private:
  void send_burst();

  TimePoint pause_end_;
  std::list<std::pair<LinkId, std::weak_ptr<Link>>> links_;
  int burst_count_ = 0;  // Of the first link.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs
