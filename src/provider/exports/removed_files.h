// The latest small files that a group's `unlink` on the mount has removed. `mv` and `install` unlink their
// destination before they write it, and the mount can refuse that write. Thread-safe. Every call may block.
#pragma once

#include "provider/exports/inode.h"

namespace tgfs {

// Keeps a copy of `inode`, which is about to be removed from `directory`, if it is a readable file of at most
// 1 MiB. All copies take at most 4 MiB, and the oldest go first.
void save_removed_file(uint64_t undo_id, const Inode& directory, const Inode& inode);

// Gives `file` the content, mode and times of that copy, if it is still there and `file` is empty.
Status restore_removed_file(uint64_t undo_id, const Inode& directory, const FileDescriptor& file);

}  // namespace tgfs
