// Fails a pending request with EINTR when its thread gets a signal that is meant to end the call.
#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <vector>

#include "runtime/transport/event_loop.h"

namespace tgfs::fuse {

// The kernel reports only the first signal of a request, without its number, and never restarts a call that
// the server fails, even after a stop or with SA_RESTART. So the monitor polls the thread's pending signals.
class InterruptMonitor {
 public:
  struct Watch : std::enable_shared_from_this<Watch> {
    InterruptMonitor* monitor = nullptr;
    fuse_req_t request = nullptr;  // Null once it has been released or has failed with EINTR.

    // Ends the monitoring. Returns false if the request has failed with EINTR, and must not be used.
    bool release_request();
  };

  explicit InterruptMonitor(EventLoop& loop) : timer_(loop.create_timer([this] { check_requests(); })) {}

  // The caller keeps the watch until it has released the request.
  std::shared_ptr<Watch> watch_request(fuse_req_t request);

 private:
  void check_requests();

  std::vector<std::shared_ptr<Watch>> signaled_watches_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs::fuse
