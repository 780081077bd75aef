// Measures the lookups of each thread's current path walk, which count against the deadline of its open.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>

#include "base/common/time.h"

namespace tgfs::fuse {

// The kernel does not say which system call a request belongs to. A walk is taken to be a thread's requests
// in quick succession, each for a path that extends the previous one.
class WalkTimer {
 public:
  // Records a lookup that ends now.
  void add_lookup(pid_t thread, const std::string& path, TimePoint start);
  // Ends the walk of `thread`. Returns its duration if a request for `path` at `time` continues it, or else
  // zero.
  Duration take_duration(pid_t thread, std::string_view path, TimePoint time);

 private:
  struct Walk {
    std::string path;
    Duration duration{};
    TimePoint end;
  };

  absl::flat_hash_map<pid_t, Walk> walks_;
};

}  // namespace tgfs::fuse
