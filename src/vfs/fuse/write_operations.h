// The attributes of real files that depend on how they are written.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// A write with RWF_APPEND arrives as one at the size of the kernel's inode, where others may have appended.
// So if `handle` writes to real files without O_APPEND, this raises that size to an offset that means the end
// of each file. O_TRUNC, ftruncate and SEEK_END restore the real size until the next write.
void mark_end_of_file(MountState& state, const FileHandle& handle);

// Replies to an fstat or SEEK_END of `handle` if it writes to a group of real files, and returns whether it
// does.
bool reply_writer_size(fuse_req_t request, const FileHandle& handle, bool is_seek);

// Replies to a stat of `inode`, which is not open. A writable group has the time of its oldest member, so
// that `cp -u` and make update it unless every member is newer. Its size is 1 unless all are empty, so that
// `tar --remove-files` and `find -empty -delete` do not take it for an empty file.
void reply_path_attributes(fuse_req_t request, const InodePointer& inode);

}  // namespace tgfs::fuse
