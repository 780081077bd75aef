// The commands of a real process's `ctl` file.
#pragma once

#include <map>
#include <mutex>

#include "process/process.h"

namespace tgfs::process {

// Thread-safe.
class ProcessController {
 public:
  // Returns EINPROGRESS if SIGSTOP was sent but the process has not stopped yet. Any other error means that
  // the command had no effect.
  Status apply_command(const ProcessPointer& process, std::string_view text);
  // Later stops fail: a worker thread may still be applying one, and nothing would resume it.
  void resume_stopped_processes();

 private:
  Status stop_process(const ProcessPointer& process);
  Status send_signal(const ProcessPointer& process, int signal_number);

  std::mutex mutex_;
  bool is_shut_down_ = false;
  std::map<uint64_t, ProcessPointer> stopped_processes_;  // By process key.
};

}  // namespace tgfs::process
