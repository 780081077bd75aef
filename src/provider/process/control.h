// The commands of a real process's `ctl` file.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "base/common/control_command.h"
#include "base/common/file_types.h"
#include "base/common/qualified_rank.h"
#include "provider/process/stop_watchdog.h"

namespace tgfs::process {

// Returns why no lease can hold the process.
Status check_can_stop(const Process& process);

// Turns commands and the passage of time into requests to the stop table. Thread-safe.
class ProcessController {
 public:
  // Gets the key of each process that a command or an expiry stops or resumes.
  using StateHandler = std::function<void(uint64_t key, StopChange change)>;

  explicit ProcessController(
      std::string node_name, StateHandler on_state = [](uint64_t, StopChange) {});

  // `rank` is null unless the process was found as that rank. Returns EINPROGRESS if SIGSTOP was sent but the
  // process has not stopped yet. Any other error means that the command had no effect.
  Status apply_command(const Process& process, const WriteRequest& request, const QualifiedRank* rank);
  // Confirms and tracks the leases that the holder of breakpoints has recorded.
  Status adopt_hit(const Process& process);
  // Returns the name of the process in the namespace.
  std::string format_path(const Process& process, const QualifiedRank* rank) const;
  StopHolder get_identity();
  // Sets the session and the incarnation of later holders, and polls the stops that the session has.
  void set_identity(const StopHolder& identity);
  // As end_session_stops. Later stops fail: a worker thread may still be applying one.
  Result<std::vector<std::string>> end_stops(StopPolicy policy);

 private:
  // A process on which this node server may have a holder.
  struct TrackedProcess {
    explicit TrackedProcess(ProcessId process_id) : id(process_id) {}

    const ProcessId id;
    std::mutex mutex;  // Held during each command and poll.
    // Guarded by `mutex_`.
    TimePoint poll_time;
    bool has_lease = false;
    bool has_holder = false;
  };
  using TrackedPointer = std::shared_ptr<TrackedProcess>;

  Result<TrackedPointer> track_process(ProcessId id);
  // These require `tracked.mutex`.
  Status hold_process(const Process& process, TrackedProcess& tracked, TableRequest request,
                      uint64_t thread_count);
  Result<TableResult> apply_request(const Process& process, TrackedProcess& tracked, TableRequest request);
  Status watch_lease(TrackedProcess& tracked);
  void poll_process(TrackedProcess& tracked);

  // Ends expired leases, confirms delayed stops, and forgets the processes that run again.
  void poll_processes(const std::stop_token& stop_token);

  const std::string node_name_;
  const StateHandler on_state_;
  std::atomic<bool> is_shut_down_ = false;
  std::shared_mutex shutdown_mutex_;  // Shared during each request that can add a holder.
  std::mutex mutex_;                  // Guards the members below.
  StopHolder identity_;
  std::array<FileDescriptor, 8> reserved_descriptors_;  // For end_stops.
  LeaseWatchdog watchdog_;
  std::map<uint64_t, TrackedPointer> tracked_;  // By process key.
  TimePoint next_poll_time_ = kNever;
  std::condition_variable_any poll_time_changed_;
  std::jthread poll_thread_;  // Started by the first stop.
};

}  // namespace tgfs::process
