// An open of /dev/stdin, /proc/PID/fd/N or a bind mount has no lookup. Like every open, it opens the path. If
// another descriptor of its inode has pinned a file that has since lost the path, the caller may mean either
// file, so the open fails.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Returns the callback for an open of `inode`'s path that changes no file. It passes ESTALE to `on_done` if
// `inode` is open for another file.
Callback<FilePointer> check_reopen(MountState& state, const InodePointer& inode,
                                   Callback<FilePointer> on_done);

}  // namespace tgfs::fuse
