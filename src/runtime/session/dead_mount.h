// The mount that a crashed front end leaves.
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs {

// Detaches the mount at `mount_point` if its front end is dead. Does nothing otherwise.
Status remove_dead_mount(const std::string& mount_point);

}  // namespace tgfs
