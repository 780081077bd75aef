// Lets a path walk pass a slow lookup that precedes the path's `timeout`. See journal/mount-process.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>

#include "runtime/transport/worker_pool.h"

namespace tgfs::fuse {

// A FUSE request has only one component, so the rest comes from the arguments of the caller's system call.
// That needs permission to trace the caller.
class SlowLookups {
 public:
  explicit SlowLookups(EventLoop& loop) : loop_(loop), workers_(loop) {}

  // Runs `on_skippable` if the lookup of `name` is slow, and a later lookup of `thread` has a `timeout` and
  // decides whether the whole path exists. Returns an ID.
  uint64_t add_lookup(pid_t thread, std::string name, std::function<void()> on_skippable);
  // Returns false if the lookup has been removed already, which precedes `on_skippable`.
  bool remove_lookup(uint64_t id) { return timers_.erase(id) > 0; }

 private:
  EventLoop& loop_;
  WorkerPool workers_;  // A read of the caller's memory can wait for a request to this mount.
  absl::flat_hash_map<uint64_t, std::unique_ptr<Timer>> timers_;
  uint64_t last_id_ = 0;
};

}  // namespace tgfs::fuse
