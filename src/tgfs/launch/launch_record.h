// The one record of a session that `tgfs up`, `down` and `remove` keep: what the session consists of, how it
// was launched, and what may remain of it. They change it under the launch lock, with one atomic write. The
// standby's host has a copy.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/stop_policy.h"
#include "protocol/overlay/roster.h"
#include "tgfs/launch/launch_plan.h"

namespace tgfs {

// Stands for the nodes of a session whose roster is not available.
inline constexpr const char* kUnknownNodes = "unknown_nodes";

// What may remain of a daemon, and on the host of that name, after the front end has ended its tree.
struct Remnant {
  bool needs_login = false;             // An agent has yet to end the daemons on the host.
  bool is_unconfirmed = false;          // The node may have stopped processes.
  bool is_unresolved = false;           // The node has confirmed, but `down --resume` has work there.
  bool is_removed = false;              // The user has given the node up, so it does not keep the session.
  std::vector<DaemonIdentity> daemons;  // The incarnations that may still run.

  // A removed daemon cannot confirm the shutdown, and may have stopped processes before it became silent.
  void add_removed_daemon(const DaemonIdentity& daemon);

  TGFS_FIELDS(needs_login, is_unconfirmed, is_unresolved, is_removed, daemons)
};

// By the daemon's name.
struct RemnantTable : std::map<std::string, Remnant> {
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct TreeShutdown {
  StopPolicy stop_policy = StopPolicy::kResumeProven;
  std::string epoch;  // As SavedState::kEpoch. A later front end has a tree again.

  TGFS_FIELDS(stop_policy, epoch)
};

struct LaunchRecord {
  std::optional<LaunchPlan> plan;  // A session that `tgfsd` has started has none.
  std::string session_id;
  std::string previous_session_id;   // Of the directory. This session takes over its stopped processes.
  std::string own_host;              // The name by which the other front end's host reaches this one.
  std::string job_start_time;        // As RunningJob::start_time.
  std::vector<std::string> aliases;  // The hosts that `up` has taken out of the plan.
  std::string working_directory;     // Of the `up` that started the forwarder, for its launcher's paths.
  bool has_remote_tgfs_option = false;
  std::optional<Duration> launch_timeout;  // `--timeout`, once each agent has reported or timed out.
  // Those whose node server has joined, which an older copy of the roster does not show.
  std::vector<std::string> started_hosts;
  // Those of other directories. A remote primary precedes the standby.
  std::vector<RemoteFrontEnd> front_ends;
  bool is_standby_removed = false;  // The user has given up the front end that does not serve.
  // Before the shutdown, only the daemons that the roster may lack: removed ones, and those of a lost roster.
  RemnantTable remnants;
  std::optional<TreeShutdown> shutdown;
  // Only with a remote front end, whose directory has the two: the host and directory of `tgfs up`, and the
  // record that it had at the launch. A later `tgfs up` that has lost that directory finds the session by
  // them.
  std::string origin;
  std::string origin_record;

  bool is_damaged = false;  // Not saved: the file exists, but has no record.

  bool is_standby_host(const std::string& host) const { return plan && host == plan->standby_host; }
  // Returns the other front end of a session that has one in this directory, if it has ever been ready.
  std::optional<RemoteFrontEnd> find_peer() const;

  TGFS_FIELDS(plan, session_id, previous_session_id, own_host, job_start_time, aliases, working_directory,
              has_remote_tgfs_option, launch_timeout, started_hosts, front_ends, is_standby_removed, remnants,
              shutdown, origin, origin_record)
};

std::string encode_launch_record(const LaunchRecord& record);
LaunchRecord decode_launch_record(std::string_view bytes);
// Also saves the plan's copy of the workload, which simulated daemons load.
Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record);
// Returns an empty record if none is saved, and no `shutdown` if a front end has started since.
LaunchRecord load_launch_record(const SessionDirectory& session);
Status update_launch_record(const SessionDirectory& session,
                            const std::function<void(LaunchRecord&)>& update);

// Returns EPROTO if the record or the roster has the format of another release.
Status check_same_release(const SessionDirectory& session);

// Returns the record of `session` as the front end on `peer_host` keeps it.
LaunchRecord make_peer_record(const SessionDirectory& session, LaunchRecord record,
                              const std::string& peer_host);

// Returns the session's ID, which is the tag of the processes that commands on this host start. An agent's
// have the tag of format_server_id. Without a session it is empty, which no process has.
std::string get_session_tag(const SessionDirectory& session);

}  // namespace tgfs
