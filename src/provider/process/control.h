// The commands of a real process's `ctl` file.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "provider/process/stop_lease.h"
#include "provider/process/stop_record.h"

namespace tgfs::process {

// Thread-safe.
class ProcessController {
 public:
  // Returns EINPROGRESS if SIGSTOP was sent but the process has not stopped yet. Any other error means that
  // the command had no effect.
  Status apply_command(const ProcessPointer& process, std::string_view text);
  // Releases the descriptors of the processes that were killed while stopped.
  void remove_exited_processes();
  // Later stops fail: a worker thread may still be applying one, and nothing would resume it.
  void resume_stopped_processes();
  // Adopts the processes in `record`, and saves later changes to it.
  void attach_stop_record(StopRecord record);
  // Makes every stop permanent: nothing resumes those processes when this process exits.
  void leave_processes_stopped();

 private:
  struct Stop {
    ProcessPointer process;
    StopLease lease;  // Null if `expiry` is kNever.
    TimePoint expiry = kNever;
    // Each `stop_for` is a holder, so that one tool's `release` does not end another's snapshot.
    uint64_t holder_count = 1;
    TimePoint confirmation_time = kNever;  // When every thread had stopped.
  };
  using Stops = std::map<uint64_t, Stop>;  // By process key.

  // `lease_expiry` is kNever for a stop without a lease.
  Status stop_process(const ProcessPointer& process, int signal_number, TimePoint lease_expiry);
  Status send_stop_signal(const ProcessPointer& process, int signal_number, TimePoint lease_expiry);
  Status send_other_signal(const Process& process, int signal_number);
  Status wait_until_stopped(const Process& process);
  // `renew` if `expiry` is set, else `release`.
  Status change_lease(const Process& process, std::optional<TimePoint> expiry);
  // Makes an existing stop last at least until `expiry`. Returns whether this controller holds one.
  bool extend_stop(const Process& process, TimePoint expiry, bool is_new_holder);
  // Returns whether this controller held a stop of `process`.
  bool release_lease(const Process& process);
  void expire_leases(const std::stop_token& stop_token);

  // These require `mutex_`.
  // Forgets a stop that another program has ended, since a later stop is that program's.
  Stops::iterator find_stop(const Process& process);
  void resume_process(Stops::iterator stop, std::string_view cause);
  void remove_stop(Stops::iterator stop);

  std::mutex mutex_;
  bool is_shut_down_ = false;
  Stops stops_;
  std::optional<StopRecord> stop_record_;
  TimePoint next_expiry_ = kNever;
  std::condition_variable_any lease_added_;
  std::jthread lease_thread_;  // Started by the first lease.
};

}  // namespace tgfs::process
