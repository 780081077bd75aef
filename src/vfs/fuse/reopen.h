// An open of /dev/stdin, /proc/PID/fd/N or a bind mount has no lookup, and means the file that the earlier
// opens of its inode have pinned. It opens the path, and then compares the two pinned files.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Returns the callback for an open of `inode`'s path that starts now and changes no file. If the path leads
// to another file than `inode`'s open ones, `on_done` gets an open file that readers can share, or else
// ESTALE.
Callback<OpenFilePointer> check_reopen(MountState& state, const InodePointer& inode, int flags,
                                       Duration lookup_duration, Callback<OpenFilePointer> on_done);

}  // namespace tgfs::fuse
