// Reads the timeout of the socket or terminal that a thread waits for, which only a descriptor of it reveals.
#pragma once

#include "provider/process/evidence/descriptor_waits.h"

namespace tgfs::process {

// Serves one thread. A duplicate of a descriptor delays the socket's release, so this duplicates only a
// socket that the thread has awaited for some time, and only once while the thread does not run. Needs
// Linux 5.6.
class SocketTimeoutReader {
 public:
  // Replaces `wait.socket_option` by its value, unless the socket is too new. `run_count` is the thread's.
  void add_timeout(const Process& process, uint64_t run_count, MeasuredWait& wait);

 private:
  SocketOption option_;
  TimePoint next_read_time_;
  std::optional<uint64_t> run_count_;  // At the last read of `option_`.
  Result<std::optional<uint64_t>> timeout_ms_;
};

}  // namespace tgfs::process
