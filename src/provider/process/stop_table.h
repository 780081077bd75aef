// The table of stop holders that the sessions of one user share on a host. It outlives every daemon.
//
// Each stopped process has a file, /tmp/tgfs-stopped-UID-HASH-KEY, and a copy in /dev/shm. One of them
// suffices. A file that another user could have written is neither read nor changed.
#pragma once

#include "provider/process/stop_transition.h"

namespace tgfs::process {

// The environment variable that marks the processes which `tgfs up` starts. Its value is the `server_id` of
// the node server that has it.
inline constexpr const char* kSessionTagVariable = "TGFS_SESSION_TAG";

// The holder of a row's lock may be paused, so others proceed without the lock after this time.
inline constexpr Duration kRowLockTimeout = std::chrono::seconds(1);

// Keeps a further copy of each row in /tmp of the process `pid`, if that is another directory. Precedes each
// other use of the table.
void share_stop_table(pid_t pid);

// Returns the StopHolder::session of the node servers that have `server_id`.
uint64_t get_stop_session(std::string_view server_id);

struct TableRequest {
  StopEvent event;
  // Returns the process's state. Without it, the request takes no mutex, as a forked child requires.
  std::function<Result<StopState>(const Process&)> read_state = read_stop_state;
  std::string path;  // For kHold and kHit: the name of the process in the namespace, which `down` prints.
  TimePoint lock_deadline = Clock::now() + kRowLockTimeout;
  bool is_dry_run = false;               // Takes no lock, and has no effect.
  pid_t hit_thread_id = 0;               // For kHit.
  std::function<bool()> is_applicable;   // If set, runs with the lock. False fails the request with EAGAIN.
  std::function<void()> prepare_resume;  // If set, precedes a SIGCONT.
  std::function<void(const StopEntry&)>
      prepare_stop;  // If set, precedes a thread's SIGSTOP, with the saved row.
  // From an earlier dry run. Without `read_state`, replaces a removed file while the stop has provably
  // lasted.
  std::string_view row_copy;
};

struct TableResult : StopTransition {
  StopEntry previous_entry;
  std::optional<StopState> state;  // Before the signal.
  bool has_own_signal = false;
  pid_t signaled_thread_id = 0;  // Has last got SIGSTOP.
  std::string path;
  std::string row_copy;  // Only of a dry run.
};

// Locks the row of the process with `key`, applies compute_stop_transition to it, and sends the signal. An
// error means that nothing has changed. Thread-safe.
Result<TableResult> apply_table_request(const Process& process, uint64_t key, const TableRequest& request);

// Returns the keys of the processes that have a holder of `session`, and removes the rows of exited ones.
Result<std::vector<uint64_t>> list_stopped_processes(uint64_t session);
// Removes the row of a process that has exited.
void remove_stop_row(uint64_t key);
// Returns the session of the holders that the node server with `incarnation` has recorded.
std::optional<uint64_t> find_stop_session(uint64_t incarnation);

// Passes the `stop`s of `previous_session` to `successor`, and ends its leases.
Status adopt_stops(uint64_t previous_session, const StopHolder& successor);
// Returns the paths of the processes that stay stopped because their stop is unproven.
Result<std::vector<std::string>> end_session_stops(const StopHolder& caller, StopPolicy policy);

}  // namespace tgfs::process
