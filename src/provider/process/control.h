// The commands of a real process's `ctl` file.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/common/lease_set.h"
#include "base/common/qualified_rank.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/stop_lease.h"
#include "provider/process/stop_record.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {

// Thread-safe.
class ProcessController {
 public:
  // Returns EINPROGRESS if SIGSTOP was sent but the process has not stopped yet. Any other error means that
  // the command had no effect.
  Status apply_command(const ProcessPointer& process, std::string_view text, LeaseOwner owner,
                       std::span<const LeaseOwner> open_owners);
  // Follows a command that `process` got as `rank`. A rank can move to a descendant during its stop, so
  // `resume` also ends the stops that older processes got as that rank.
  void finish_rank_command(const Process& process, const QualifiedRank& rank, std::string_view text);
  // Releases the descriptors of the processes that were killed while stopped.
  void remove_exited_processes();
  // Later stops fail: a worker thread may still be applying one, and nothing would resume it.
  void resume_stopped_processes();
  // Adopts the processes in `record`, and saves later changes to it.
  void attach_stop_record(StopRecord record);
  // Ends all leases. Nothing resumes the processes of a `stop` when this process exits.
  void leave_processes_stopped();

 private:
  // The main thread when every thread had stopped.
  struct Confirmation {
    TimePoint time;
    Duration cpu_time;
    uint64_t sleep_count;
    std::optional<BlockedContext> context;
    // Of the last search for a debugger.
    TimePoint observation_time = time;
    SchedulerCounters counters;
    bool may_be_debugged = false;  // A debugger may have run the thread since `context` was read.
    bool has_left_stop = false;    // Without a debugger.

    // Whether the thread has since used more CPU time than a stopped one does.
    bool has_computed(Duration later_cpu_time, uint64_t later_sleep_count) const;
  };
  struct Stop {
    std::shared_ptr<StopHold> hold;
    LeaseSet leases;
    StopLease lease;  // Null after a `stop`.
    bool is_permanent = false;
    bool has_gap = false;  // The process ran between the detach of a debugger and this stop.
    std::optional<Confirmation> confirmation;
    // After a signal other than SIGSTOP, which may be handled or discarded. A later stop is another
    // program's.
    int signal_number = 0;
    TimePoint handler_deadline = kNever;
    // Of the main thread, when it was last seen in the group stop under a tracer, and since when.
    uint64_t traced_sleep_count = UINT64_MAX;
    TimePoint traced_stop_time;
    bool has_rested_under_tracer = false;
    std::optional<QualifiedRank> rank;  // Of finish_rank_command.
  };
  struct ExternalStop {
    LeaseSet leases;
    ProcessPointer debugged_process;  // Null unless a debugger holds it.
  };
  using Stops = std::map<uint64_t, Stop>;  // By process key.

  static Confirmation read_confirmation(const Process& process);
  // Whether another program or session has resumed the process, even if it is stopped again.
  static bool was_resumed(Stop& stop);
  // The same for a stop that a tracer such as strace keeps from being confirmed.
  static bool has_left_traced_stop(Stop& stop);
  // A debugger runs a thread without ending the stop, and /proc shows that only while it is attached. Updates
  // the confirmation after it has detached. Also notices a main thread that has left the stop.
  static void observe_main_thread(Stop& stop);

  // `lease_expiry` is kNever for a stop without a lease.
  Status stop_process(const ProcessPointer& process, int signal_number, LeaseOwner owner,
                      TimePoint lease_expiry);
  Status send_stop_signal(const ProcessPointer& process, int signal_number, StopHold::Origin origin,
                          LeaseOwner owner, TimePoint lease_expiry);
  Status send_other_signal(const Process& process, int signal_number);
  // Releases `state_lock`, of lock_stop_state, after the wait.
  Status wait_until_stopped(const Process& process, FileDescriptor state_lock, TimePoint lease_expiry);
  // `renew` if `expiry` is set, else `release`.
  Status change_lease(const Process& process, LeaseOwner owner, std::span<const LeaseOwner> open_owners,
                      std::optional<TimePoint> expiry);
  // Adds a holder to the stop of any session. Returns whether there is such a stop. If not, and with
  // `accepts_external_stop`, adds a lease to `external_leases_`.
  Result<bool> extend_stop(const ProcessPointer& process, LeaseOwner owner, TimePoint expiry, StopState state,
                           bool accepts_external_stop);
  // Also from the entries that an earlier node server has left in `stop_record_`.
  void remove_from_other_records(const Process& process);
  // Also calls observe_stop.
  void expire_leases(const std::stop_token& stop_token);

  // These require `mutex_`.
  Status add_stop(const ProcessPointer& process, StopHold::Origin origin, LeaseOwner owner, TimePoint expiry);
  Status add_holder(Stop& stop, LeaseOwner owner, TimePoint expiry);
  // Adds a `stop` for each of `signaled_processes_` that has stopped itself.
  void adopt_late_stops();
  void add_signaled_process(const ProcessPointer& process);
  void remove_signaled_process(uint64_t key);
  void discard_empty_record();
  // Stops the process for its leases once its debugger has detached. Returns whether that is still attached.
  bool observe_debugger(ExternalStop& external_stop);
  void confirm_stop(Stop& stop, const Confirmation& confirmation);
  // Returns false if the process has left the stop, or will not enter it.
  bool observe_stop(Stop& stop);
  void start_observation();              // Makes `lease_thread_` poll the stops.
  void start_lease_thread();             // Throws std::system_error.
  void schedule_wakeup(TimePoint time);  // Of that thread.
  // Applies a change of the stop's leases.
  void update_expiry(Stop& stop);
  // Forgets a stop that another program has ended, since a later stop is that program's.
  Stops::iterator find_stop(const Process& process);
  // The caller has called lock_stop_state.
  void resume_process(Stops::iterator stop, std::string_view cause);
  void remove_stop(Stops::iterator stop);

  std::mutex mutex_;
  bool is_shut_down_ = false;
  LeaseWatchdog watchdog_;
  Stops stops_;
  std::map<uint64_t, ExternalStop> external_leases_;  // On the stops of other programs, by process key.
  // By key. They got a stop signal whose handler may still stop them.
  std::map<uint64_t, ProcessPointer> signaled_processes_;
  std::optional<StopRecord> stop_record_;
  bool has_unadopted_stops_ = false;  // For a lack of descriptors, some keys are only in that record.
  TimePoint next_expiry_ = kNever;
  std::condition_variable_any lease_added_;
  std::jthread lease_thread_;  // Started by the first stop.
};

}  // namespace tgfs::process
