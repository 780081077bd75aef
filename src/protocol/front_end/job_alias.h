// Nodes can resolve the job name of one path to different jobs.
#pragma once

#include <set>

#include "base/selectors/path.h"

namespace tgfs {

struct JobConflict {
  Error cause;
  std::optional<std::string> exact_name;  // Of the job that the path means. Empty if it has an alias of each.
};

// Returns nothing unless `resolved_names` has several jobs.
std::optional<JobConflict> find_job_conflict(const Path& path, const std::set<std::string>& resolved_names);

}  // namespace tgfs
