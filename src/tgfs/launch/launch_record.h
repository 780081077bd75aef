// The circumstances of a launch that later commands cannot derive from its plan. A session that `tgfsd` has
// started has none.
#pragma once

#include <string>
#include <vector>

#include "base/common/codec.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

struct LaunchRecord {
  std::string session_tag;
  std::string slurm_start_time;      // As RunningJob::start_time.
  std::vector<std::string> aliases;  // The hosts that `up` has taken out of the plan.
  std::string agent_tag;             // As AgentRequest::session_tag.
  // The node servers of a lost roster may have stopped processes on these.
  std::vector<std::string> inherited_hosts;
  bool has_remote_tgfs_option = false;

  TGFS_FIELDS(session_tag, slurm_start_time, aliases, agent_tag, inherited_hosts, has_remote_tgfs_option)
};

Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record);
// Returns an empty record if none is saved.
LaunchRecord load_launch_record(const SessionDirectory& session);
Status save_inherited_hosts(const SessionDirectory& session, std::vector<std::string> hosts);
// Opens the directory that now has the path at which `session` was launched.
Result<SessionDirectory> open_original_directory(const SessionDirectory& session);

// Returns the tag with which the node servers were launched. It differs from get_session_tag on another host
// and after a move of the directory.
std::string get_launch_tag(const SessionDirectory& session);
// Like get_launch_tag, for the daemons that agents start.
std::string get_agent_tag(const SessionDirectory& session);

// Returns the agent tag of a new ssh session. It is that of get_session_tag, unless a running session of this
// host has that one from before its directory was moved.
std::string choose_agent_tag(const SessionDirectory& session);

}  // namespace tgfs
