// What /proc shows about the descriptors of a request's caller, which FUSE does not pass on.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Returns the files with content that the caller has opened only for reading and not yet read, as `cp` has
// its source when it opens its destination. Leaves out those that it opened as the mount's `path`.
std::vector<FileVersion> find_source_files(fuse_req_t request, const std::string& path);

// Returns whether the process of `thread` has a descriptor of the mount's `path`.
bool has_descriptor(pid_t thread, const std::string& path);

// Returns false if the caller has descriptors of the mount's `path`, and none has the file position
// `position`.
bool may_have_position(fuse_req_t request, const std::string& path, uint64_t position);

}  // namespace tgfs::fuse
