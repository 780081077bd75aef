// Tells local file systems from those whose calls can wait for a server.
#pragma once

#include <cstdint>

namespace tgfs {

enum class MountKind : uint8_t {
  kLocal,    // open, fstat and close of a cached inode do no I/O.
  kPrivate,  // They may, but only this host mounts the file system.
  kFuse,
  kOther,
  kDetached,  // Not in the mount table.
};

constexpr bool may_be_shared(MountKind kind) { return kind >= MountKind::kFuse; }

// Does not block, even on a hung mount. Thread-safe.
MountKind get_mount_kind(int descriptor);
// Whether two descriptors with different device numbers may be on two mounts of one file system. As above.
bool may_be_remount(int first_descriptor, int second_descriptor);

}  // namespace tgfs
