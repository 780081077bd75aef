// The FUSE mount of the namespace, served on the front end's event loop.
#pragma once

#include <memory>
#include <string>

#include "runtime/transport/event_loop.h"
#include "vfs/namespace/file_system.h"

namespace tgfs {

// Destroying the mount detaches it, even while it is in use.
class FuseMount {
 public:
  virtual ~FuseMount() = default;
};

// Mounts on the existing directory `mount_point`, replacing the dead mount of a crashed front end. An error
// names the remedy if FUSE is unavailable. The references outlive the mount. The loop's thread must never
// access a path under `mount_point`. `has_small_results` makes those faster, and large ones slower.
Result<std::unique_ptr<FuseMount>> create_fuse_mount(EventLoop& loop, FileSystem& file_system,
                                                     const std::string& mount_point, bool has_small_results);

}  // namespace tgfs
