// Keeps the daemons in a job's container within its memory limit, at which the kernel kills the ranks too.
#pragma once

#include <string>
#include <vector>

namespace tgfs {

// Adds `--memory-budget` to the `arguments` of a `tgfsd` that have none, if the default budget could exceed
// the free memory of this process's container. Returns a warning in that case.
std::string limit_memory_budget(std::vector<std::string>& arguments);

}  // namespace tgfs
