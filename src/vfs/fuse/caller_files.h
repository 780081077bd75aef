// What /proc shows about a request's caller, which FUSE does not pass on. A worker thread reads it, because a
// descriptor can be on a hung file system. Each callback runs on the event loop, with what is known after two
// seconds at the latest, unless the mount is gone.
#pragma once

#include "vfs/fuse/caller_buffer.h"
#include "vfs/fuse/request.h"

namespace tgfs::fuse {

struct CallerOpen {
  std::optional<bool> has_creation_flag;  // Unknown without the right to trace the caller.
  // Only with O_TRUNC: the files with content that the caller has opened only for reading and not yet read,
  // as `cp` has its source when it opens its destination. Without those that it opened as the same path.
  std::vector<FileVersion> source_files;
};

// Examines the caller of the open of the mount's `path`, which arrived with `flags`.
void inspect_open(fuse_req_t request, const std::string& path, int flags,
                  std::function<void(CallerOpen)> on_done);

enum class TransferKind : uint8_t {
  kSequential,  // At the file position, or unknown.
  kPositioned,
  kAppend,  // With RWF_APPEND.
};

struct CallerTransfer {
  TransferKind kind = TransferKind::kSequential;
  SystemCall call;
};

// Examines the read or write at `position` of the mount's `path`. Compares the file positions only with
// `needs_position`. The file position lags by up to `max_lag` bytes if the request is a later part of its
// call.
void inspect_transfer(fuse_req_t request, const std::string& path, uint64_t position, bool needs_position,
                      std::function<void(CallerTransfer)> on_done, uint64_t max_lag = 0);

// Passes true if `thread` is known to be in a stat of a path, rather than of a descriptor.
void inspect_stat(MountState& state, pid_t thread, std::function<void(bool)> on_done);

// Passes the file position of each descriptor with which the caller can write to the mount's `path`.
void inspect_positions(fuse_req_t request, const std::string& path,
                       std::function<void(std::vector<uint64_t>)> on_done);

// Passes false if neither the caller nor the process of `opener` has a descriptor of the mount's `path` with
// the access mode of `flags`.
void check_descriptors(fuse_req_t request, pid_t opener, const std::string& path, int flags,
                       std::function<void(bool)> on_done);

}  // namespace tgfs::fuse
