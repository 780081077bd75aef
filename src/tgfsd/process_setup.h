// The daemon as a Unix process: detaching, standard streams, signals and diagnostics.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

#include "base/common/file_descriptor.h"
#include "tgfsd/daemon_log.h"

namespace tgfs {

// Writes "tgfsd: MESSAGE" to standard error.
void print_error(std::string_view message);
// Writes a line with the time and `daemon_name` to standard error, for a process without a DaemonLog
// or its output. May block.
void write_log(std::string_view daemon_name, std::string_view message);

// Blocks SIGTERM, SIGINT, SIGHUP and `other_signals`, and returns a non-blocking signalfd for them. Must be
// called before any thread starts.
Result<FileDescriptor> open_signal_descriptor(std::initializer_list<int> other_signals = {});
// Returns the next pending signal, or 0. Skips the signals that Slurm sends to a job.
int read_signal(const FileDescriptor& signal_descriptor);

// The readiness protocol of daemon/options.h.
class Startup {
 public:
  // Forks, and returns only in the child. The parent exits when the child is ready or has failed.
  Status detach();
  bool is_detached() const { return is_detached_; }

  Status open_log_file(const std::string& path);
  // report_ready starts the output of `log`.
  void set_log(DaemonLog& log) { log_ = &log; }
  // Prints the readiness line, and then does release_caller.
  void report_ready(std::string_view address);
  // Redirects standard error to the log. A detached process also drops everything else of its caller's.
  void release_caller();

 private:
  bool is_detached_ = false;
  FileDescriptor parent_pipe_;
  FileDescriptor log_file_;
  std::string log_path_;
  DaemonLog* log_ = nullptr;
};

// Grows the kernel's table of descriptors to `descriptor_count`, or to RLIMIT_NOFILE. Must be called before
// any thread starts: afterwards each doubling, from 64 on, waits for an RCU grace period of 10 to 40 ms.
void reserve_descriptors(int descriptor_count);

// Makes this thread, and those that it starts, run sooner after a wake-up on a saturated host, by a short
// time slice. Has no effect before Linux 6.12.
void request_prompt_wakeups();

}  // namespace tgfs
