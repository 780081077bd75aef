// Which nodes a path can lead to.
#pragma once

#include "base/selectors/path.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

// Returns the nodes that a path under `nodes/` names, and every node for any other path.
RangeSet select_targets(const Roster& roster, const Path& path);

}  // namespace tgfs
