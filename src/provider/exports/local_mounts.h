// Tells local file systems from those whose calls can wait for a server.
#pragma once

namespace tgfs {

// Returns true if `descriptor` is known to be on a file system where open, fstat and close of a cached inode
// do no I/O. Does not block, even on a hung mount. Thread-safe.
bool is_on_local_mount(int descriptor);

}  // namespace tgfs
