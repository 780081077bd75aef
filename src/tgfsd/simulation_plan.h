// The daemons of a simulated cluster and their preferred parents (library tgfs_daemon_options).
//
// The relays form a balanced tree over contiguous ranges of the workload's nodes. They are named `relay0`,
// `relay1` and so on, level by level from the top, so a name determines a position.
#pragma once

#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/error.h"
#include "provider/simulated/workload.h"
#include "tgfsd/options.h"

namespace tgfs {

struct PlannedDaemon {
  std::string name;
  Role role = Role::kNode;
  std::string preferred_parent;
  uint32_t node_index = 0;  // Only for a node server.
};

// Returns the daemons that `tgfsd --role simulation` starts with `options`, parents first. Uses only the node
// counts of `workload`. Returns EINVAL for a name in `options.daemon_set` that the cluster does not have.
Result<std::vector<PlannedDaemon>> plan_simulation(const Workload& workload, const DaemonOptions& options);

}  // namespace tgfs
