// The listing of /proc, kept current at a cost that does not grow with the processes of other users.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "provider/process/polled_file.h"
#include "provider/process/procfs.h"

namespace tgfs::process {

// Between two reads of the whole directory, looks up only the PIDs that the kernel has recently allocated,
// and those that the caller watches. Not thread-safe.
class ProcessLister {
 public:
  // The PID and inode number of each process, in ascending order. May omit the children of kthreadd.
  using Listing = std::vector<std::pair<pid_t, uint64_t>>;

  // Returns null if no PID was allocated since a recent listing. A listing has every process that has
  // started. One that `list_watched_pids` does not return can stay in it for `max_directory_age` after its
  // exit. The listing is valid until the next call.
  Result<const Listing*> refresh_listing(TimePoint now, Duration max_directory_age,
                                         absl::FunctionRef<std::vector<pid_t>()> list_watched_pids);

 private:
  Status read_directory(TimePoint now);
  // `watched_pids` is in ascending order. Returns false if a lookup has failed.
  bool look_up_pids(std::span<const pid_t> watched_pids, pid_t last_pid);

  Listing listing_;
  TimePoint expiry_time_;
  TimePoint directory_read_time_;
  size_t max_lookup_count_ = 0;  // More would cost as much as a read of the directory.
  PolledFile load_average_file_;
  pid_t last_allocated_pid_ = 0;
  // Each process up to this PID had finished its fork before a listing. 0 if unknown.
  pid_t settled_pid_ = 0;
  pid_t next_settled_pid_ = 0;  // The last allocated one at `next_settled_pid_time_`.
  TimePoint next_settled_pid_time_;
};

}  // namespace tgfs::process
