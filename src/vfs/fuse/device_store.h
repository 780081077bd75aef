// Keeps a mount's connection to the kernel while no process serves it. See journal/mount-replacement.md.
#pragma once

#include <optional>

#include "base/common/error.h"
#include "base/common/file_descriptor.h"

namespace tgfs::fuse {

struct StoredDevice {
  FileDescriptor device;  // Of /dev/fuse. No process reads it.
  FileDescriptor record;  // See ConnectionRecord.
};

// Returns a socket that is connected to itself. Its only message holds the descriptors, so they stay open
// while any process has the socket, and each such process can remove them.
Result<FileDescriptor> create_device_store();

Status store_device(int store, int device, int record);
// Returns duplicates, or nothing if `store` is empty.
std::optional<StoredDevice> load_device(int store);
void clear_device_store(int store);

// Returns a new descriptor of the connection of `device`. When it is closed, the kernel fails the requests
// that were read from it with ECONNABORTED, and keeps all others.
Result<FileDescriptor> clone_device(int device);

}  // namespace tgfs::fuse
