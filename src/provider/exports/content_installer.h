// Copies a staged content into the inode of a file to which a job may be appending. Every call may block.
#pragma once

#include "provider/exports/staged_bytes.h"
#include "provider/exports/writable_inode.h"

namespace tgfs {

struct InstallationPlan {
  // The file's bytes from this offset on were appended by others, and follow the content.
  uint64_t replaced_size = 0;
  // No other commit of the file can run meanwhile, on any node. Otherwise each step can be repeated by the
  // other members that share the file, and an append between two system calls can be lost.
  bool is_exclusive = false;
  bool has_active_appender = false;
};

// The file is never emptied first, and bytes that it already has are not written, so an interrupted copy
// leaves its source whole. Consumes `content`. After an error other than EINPROGRESS, the file is unchanged.
Status install_content(StagedBytes& content, const WritableInode& target, const InstallationPlan& plan,
                       const WriteRequest& request);

// Excludes the commits of other node servers until the returned descriptor is closed. It is not open if no
// lock is known to have that effect, or if another program has locked the whole file.
Result<FileDescriptor> lock_for_commit(const Inode& inode, const WriteRequest& request);

}  // namespace tgfs
