// Keeps sendfile and splice from the kernel's page cache, whose pages and size no request would refresh. They
// fail with EINVAL, after which programs use read. See journal/mount-page-cache.md.
//
// Their reads look like the page faults of a private mapping, which FUSE cannot refuse at the mmap, and whose
// failure is SIGBUS. But mmap empties the inode's cache. So an open stores a guard page beyond any file's
// end, and a read into the cache is refused while that page exists. The page also raises the size of the
// kernel's inode, up to which sendfile reads.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// For the kernel's inode of a generated file, from its lookup on. sendfile copies nothing at size 0.
inline constexpr off_t kGeneratedInodeSize = 4096;

inline constexpr off_t kEndMarkerOffset = off_t{1} << 61;

// Call this before the reply to each open. A writer gets its guard page from mark_end_of_file.
void guard_cache(MountState& state, Inode& inode, int flags);

// Raises the size of the kernel's inode above kEndMarkerOffset. The first call stores the guard page.
void raise_nominal_size(MountState& state, Inode& inode);

// Call this before a reply with attributes. If the kernel's size is nominal, that reply does not change it.
void keep_nominal_size(MountState& state, const Inode& inode);

// Lets the kernel store the real size, which SEEK_END needs, and which removes the guard page.
void end_guard(Inode& inode);

// Calls `on_allowed`, or answers the read into the page cache with EINVAL.
void check_cache_read(fuse_req_t request, const InodePointer& inode, std::function<void()> on_allowed);

}  // namespace tgfs::fuse
