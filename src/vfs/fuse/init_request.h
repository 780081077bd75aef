// The first request of a mount.
#pragma once

#include <fuse_lowlevel.h>

#include <string>

#include "base/common/error.h"

namespace tgfs::fuse {

// As fuse_session_process_buf, but adds FUSE_PARALLEL_DIROPS to the reply, which libfuse 3.14 omits although
// the file system wants it. Without that flag, each lookup waits for all earlier ones in its directory.
void process_init_request(fuse_session* session, const fuse_buf& request);

// Gives `session` the `request` that a predecessor has answered. The kernel gets no reply.
Status replay_init_request(fuse_session* session, std::string request);

}  // namespace tgfs::fuse
