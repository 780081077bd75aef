// fork(2) for a child that runs this program's code without its descriptors. A child that inherited them
// would have to close them, which waits for each file's server, or else keep deleted files alive.
#pragma once

#include <sys/types.h>

#include <functional>
#include <span>

#include "base/common/child_process.h"

namespace tgfs {

// Starts the thread that forks, which has a descriptor table of its own. It must close its copies of the
// current descriptors, so a daemon calls this before it opens files that may hang. Otherwise the first fork
// does.
Status prepare_isolated_forks();

struct PassedDescriptor {
  int source =
      -1;  // In this process. Skipped if it is not open. Later forks wait until a copy of it is closed.
  int target = -1;  // Its number in the child.
};

// Runs `run_child`, which must not return, in a child that has only `descriptors`, and /dev/null for the
// other standard streams. The child has the caller's signal mask, and its parent thread lives as long as this
// process.
Result<pid_t> fork_isolated_child(const ChildOptions& options, std::span<const PassedDescriptor> descriptors,
                                  const std::function<void()>& run_child);

}  // namespace tgfs
