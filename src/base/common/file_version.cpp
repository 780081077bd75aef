#include "base/common/file_version.h"

#include "base/common/host_id.h"

namespace tgfs {
namespace {

// Of FileVersion::device_id, which is otherwise a hash.
constexpr uint64_t kUnknownSizeBit = uint64_t{1} << 63;

}  // namespace

bool has_unknown_size(const FileVersion& version) { return (version.device_id & kUnknownSizeBit) != 0; }

FileVersion make_file_version(const struct stat& status, bool is_size_unknown) {
  const uint64_t device_id =
      ((get_host_id() ^ status.st_dev) & ~kUnknownSizeBit) | (is_size_unknown ? kUnknownSizeBit : 0);
  return {.device_id = device_id,
          .inode_number = status.st_ino,
          .size = static_cast<uint64_t>(status.st_size),
          .modification_seconds = status.st_mtim.tv_sec,
          .modification_nanoseconds = static_cast<uint32_t>(status.st_mtim.tv_nsec),
          .permissions = status.st_mode & ALLPERMS};
}

bool is_same_file(const FileVersion& first, FileVersion second) {
  if (first.device_id == second.device_id) return first.inode_number == second.inode_number;
  second.device_id = first.device_id;
  second.birth_nanoseconds = first.birth_nanoseconds;  // Not every mount reports it.
  second.permissions = first.permissions;              // A mount can map them.
  return first == second;
}

}  // namespace tgfs
