// The mount that a crashed front end leaves.
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs {

// Whether the process that served a FUSE mount on `mount_point` has ended.
bool is_dead_mount(const std::string& mount_point);

// Detaches the mount at `mount_point` if its front end is dead. Does nothing otherwise.
Status remove_dead_mount(const std::string& mount_point);

// Returns EINVAL if `session_path` is below `mount_point`, which may be empty. The front end would wait for
// its own mount when it saves its state.
Status check_mount_point(const std::string& mount_point, const std::string& session_path);

}  // namespace tgfs
