// The two parts of a result of GroupService::save_group.
#pragma once

#include <string>
#include <string_view>

#include "base/common/codec.h"

namespace tgfs {

struct CheckpointParts {
  std::string_view group;
  // The members' names. They can take megabytes, and are equal for all whole groups of one job.
  std::string_view names;

  TGFS_FIELDS(group, names)
};

}  // namespace tgfs
