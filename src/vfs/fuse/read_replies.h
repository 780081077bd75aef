// Sends the replies to reads.
#pragma once

#include <fuse_lowlevel.h>

#include <vector>

#include "base/common/bytes.h"
#include "runtime/transport/event_loop.h"

namespace tgfs::fuse {

class ReadReplies {
 public:
  explicit ReadReplies(EventLoop& loop) : timer_(loop.create_timer([this] { flush_replies(); })) {}

  // A large reply waits until the loop has taken the other requests that are ready. They would otherwise seem
  // later than they are, and miss the sample of their open.
  void send_reply(fuse_req_t request, Bytes bytes);
  bool has_replies() const { return !replies_.empty(); }
  // Sends the waiting replies, on several cores if there are several.
  void flush_replies();

 private:
  std::unique_ptr<Timer> timer_;
  std::vector<std::pair<fuse_req_t, Bytes>> replies_;
};

}  // namespace tgfs::fuse
