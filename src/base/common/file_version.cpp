#include "base/common/file_version.h"

#include "base/common/file_descriptor.h"

namespace tgfs {

FileVersion make_file_version(const struct stat& status) {
  static const uint64_t host_id =
      std::hash<std::string>()(read_file("/proc/sys/kernel/random/boot_id").value_or(""));
  return {host_id ^ status.st_dev, status.st_ino, static_cast<uint64_t>(status.st_size),
          status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)};
}

bool is_same_file(const FileVersion& first, FileVersion second) {
  if (first.device_id == second.device_id) return first.inode_number == second.inode_number;
  second.device_id = first.device_id;
  return first == second;
}

}  // namespace tgfs
