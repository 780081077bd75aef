// The FUSE mount of the namespace, as a client of the front end.
#pragma once

#include <memory>
#include <string>

#include "runtime/client_protocol/channel.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// Destroying the mount detaches it, even while it is in use.
class FuseMount {
 public:
  virtual ~FuseMount() = default;
};

struct MountOptions {
  std::string mount_point;         // An existing directory.
  bool has_small_results = false;  // Makes those faster, and large ones slower.
  bool ends_with_session = false;  // False makes calls fail with ENOTCONN from then on.
  bool is_remote = false;          // See Channel::mark_as_remote.
  int device_store = -1;           // With a supervisor. See device_store.h.
};

// Continues the mount in `options.device_store`, or else replaces a dead mount. An error names the remedy if
// FUSE is unavailable. `loop` outlives the mount, which stops it after an unmount. Its thread must never
// access a path under the mount point.
Result<std::unique_ptr<FuseMount>> create_fuse_mount(EventLoop& loop, FileDescriptor stream,
                                                     client_protocol::Channel::Connector reconnect,
                                                     const MountOptions& options);

}  // namespace tgfs
