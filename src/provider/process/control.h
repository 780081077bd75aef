// The commands of a real process's `ctl` file.
#pragma once

#include <map>
#include <mutex>

#include "provider/process/process.h"
#include "provider/process/stop_record.h"

namespace tgfs::process {

// Thread-safe.
class ProcessController {
 public:
  // Returns EINPROGRESS if SIGSTOP was sent but the process has not stopped yet. Any other error means that
  // the command had no effect.
  Status apply_command(const ProcessPointer& process, std::string_view text);
  // Later stops fail: a worker thread may still be applying one, and nothing would resume it.
  void resume_stopped_processes();
  // Adopts the processes in `record`, and saves later changes to it.
  void attach_stop_record(StopRecord record);
  void delete_stop_record();

 private:
  Status stop_process(const ProcessPointer& process);
  Status send_signal(const ProcessPointer& process, int signal_number);
  void save_stop_record();  // Requires `mutex_`.

  std::mutex mutex_;
  bool is_shut_down_ = false;
  std::map<uint64_t, ProcessPointer> stopped_processes_;  // By process key.
  std::optional<StopRecord> stop_record_;
};

}  // namespace tgfs::process
