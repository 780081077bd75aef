// The processes that a session has on this host.
//
// Each has a tag with the session's ID in its environment, so they are found without the front end and
// without a record of PIDs that could be stale. Each runs below a reaper, `tgfs reap`, which frees the PIDs
// of its descendants at once, whatever PID 1 does, and exits after the last of them.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/common/stop_policy.h"
#include "runtime/session/session_directory.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {

// Returns the content of /proc/PID/NAME, or an empty string.
std::string read_process_file(pid_t pid, std::string_view name);

// Returns the absolute path of the running `tgfs`.
std::string get_tgfs_path();

// Starts a persistent process that has `tag`, below a reaper.
Result<std::unique_ptr<Subprocess>> start_session_process(const std::string& tag, SubprocessOptions options);

// Starts a launcher's command that has `tag`, and may outlive the caller. It ends with the session at the
// latest.
Result<std::unique_ptr<Subprocess>> start_held_login(const std::string& tag, SubprocessOptions options);
// The body of `tgfs hold`, which represents the command `arguments` among the session's processes.
Status run_holder(const std::vector<std::string>& arguments);

// The body of `tgfs reap`: runs `arguments`, and returns when no descendant but a tracer is left.
Status run_reaper(const std::vector<std::string>& arguments);
// Returns the calling thread's children if all are tracers that have outlived their node server.
std::vector<pid_t> list_remaining_tracers();

bool has_session_processes(const std::string& tag);
// Sends SIGCONT to the stopped processes that have `tag`, and returns whether there were any.
bool continue_session_processes(const std::string& tag);
// Kills the processes that have `tag` and do not exit promptly, and returns when their PIDs are free.
Status end_session_processes(const std::string& tag);
// The same for only the descendants of this process.
Status end_own_session_processes(const std::string& tag);
// Applies `policy` to the holders that ended node servers have left in the stop table, and appends to
// `unresolved_paths` as in ShutdownReport. First kills a node server of `stop_session` that was started by
// hand.
Status end_remaining_stops(uint64_t stop_session, StopPolicy policy,
                           std::vector<std::string>& unresolved_paths);
// end_session_processes, and then end_remaining_stops.
Status end_session_on_host(const std::string& tag, StopPolicy policy,
                           std::vector<std::string>& unresolved_paths);

// Passes the stopped processes of the node servers that had `previous_tag` to those with `tag`.
Status adopt_tagged_stops(const std::string& previous_tag, const std::string& tag);

// Makes the srun that has `tag` and is a child of `reaper_pid` end its job step.
void cancel_job_step(const std::string& tag, pid_t reaper_pid);
// Kills each srun that has `tag` so that its job step goes on. A SIGTERM would make it cancel the step.
void release_job_steps(const std::string& tag);
// Kills `pid` if it has `tag`.
void kill_session_process(const std::string& tag, pid_t pid);
// Returns the PID of the front end, unless it exits within a moment, as one that was just killed does.
std::optional<pid_t> find_live_front_end(const SessionDirectory& session);
// Returns EREMOTE if another host or container holds the session's lock, whose PID means nothing here.
Status check_front_end_is_local(const SessionDirectory& session);
// Returns the `--session` of each front end that has `tag`.
std::set<std::string> list_front_end_directories(const std::string& tag);
// Ends the front ends that do not have the session's lock because it was deleted or their directory at this
// path was, and returns their tags. Each first shuts down its session if its directory is deleted or emptied.
std::set<std::string> end_abandoned_front_ends(const SessionDirectory& session);
// Kills the front ends that have `tag`, which includes one that has yet to take its lock.
Status kill_tagged_front_ends(const std::string& tag);
// Kills the front end, however it was started, and waits for its exit.
void kill_front_end(const SessionDirectory& session);

}  // namespace tgfs
