// What `tgfs stacks` needs besides the stacks. It travels with their open, because each further trip to all
// nodes would cost as much as the read.
#pragma once

#include <string>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

// Flags of `open` for a group of processes' files without `where`. Each adds its field of JobSurvey.
inline constexpr int kSurveyJobsFlag = 1 << 28;
inline constexpr int kSurveyStatesFlag = 1 << 27;

struct JobSurvey {
  std::vector<std::string> job_names;          // Of all nodes that answered; sorted.
  std::optional<std::string> stopped_members;  // Folded. Empty if a member's state took too long to read.
  TGFS_FIELDS(job_names, stopped_members)
};

}  // namespace tgfs
