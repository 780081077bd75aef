// The circumstances of a launch that later commands cannot derive from its plan. A session that an earlier
// release or `tgfsd` has started has none.
#pragma once

#include <string>
#include <vector>

#include "base/common/codec.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

struct LaunchRecord {
  std::string session_tag;
  std::string slurm_start_time;      // As SlurmJob::start_time.
  std::vector<std::string> aliases;  // The hosts that `up` has taken out of the plan.

  TGFS_FIELDS(session_tag, slurm_start_time, aliases)
};

Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record);
// Returns an empty record if none is saved.
LaunchRecord load_launch_record(const SessionDirectory& session);

// Returns the tag with which the node servers were launched. It differs from get_session_tag on another host
// and after a move of the directory.
std::string get_launch_tag(const SessionDirectory& session);

}  // namespace tgfs
