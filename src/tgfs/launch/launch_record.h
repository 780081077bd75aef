// The one record of a session that `tgfs up`, `down` and `remove` keep: what the session consists of, how it
// was launched, and what may remain of it. They change it under the launch lock, with one atomic write.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/stop_policy.h"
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
  std::string session_tag;
  std::string agent_tag;             // As AgentRequest::session_tag.
  std::string job_start_time;        // As RunningJob::start_time.
  std::vector<std::string> aliases;  // The hosts that `up` has taken out of the plan.
  std::string working_directory;     // Of the `up` that started the forwarder, for its launcher's paths.
  bool has_remote_tgfs_option = false;
  std::optional<Duration> launch_timeout;  // `--timeout`, once each agent has reported or timed out.
  // Those whose node server has joined, which an older copy of the roster does not show.
  std::vector<std::string> started_hosts;
  std::vector<RemoteFrontEnd> front_ends;  // A remote primary precedes the standby.
  // Before the shutdown, only the daemons that the roster may lack: removed ones, and those of a lost roster.
  RemnantTable remnants;
  std::optional<TreeShutdown> shutdown;

  TGFS_FIELDS(plan, session_tag, agent_tag, job_start_time, aliases, working_directory,
              has_remote_tgfs_option, launch_timeout, started_hosts, front_ends, remnants, shutdown)
};

std::string encode_launch_record(const LaunchRecord& record);
// Also saves the plan's copy of the workload, which simulated daemons load.
Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record);
// Returns an empty record if none is saved, and no `shutdown` if a front end has started since.
LaunchRecord load_launch_record(const SessionDirectory& session);
Status update_launch_record(const SessionDirectory& session,
                            const std::function<void(LaunchRecord&)>& update);

// Returns EPROTO if the record or the roster has the format of another release.
Status check_same_release(const SessionDirectory& session);

// Opens the directory that now has the path at which the session of `record` was launched.
Result<SessionDirectory> open_original_directory(const LaunchRecord& record);

// Returns the tag with which the node servers were launched. It differs from get_session_tag on another host
// and after a move of the directory.
std::string get_launch_tag(const SessionDirectory& session);
// Like get_launch_tag, for the daemons that agents start.
std::string get_agent_tag(const SessionDirectory& session);

// Returns the agent tag of a new ssh session. It is that of get_session_tag, unless a running session of this
// host has that one from before its directory was moved.
std::string choose_agent_tag(const SessionDirectory& session);

}  // namespace tgfs
