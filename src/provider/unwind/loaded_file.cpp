#include "provider/unwind/loaded_file.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

namespace tgfs::unwind {

uint64_t FileAttributes::compute_version() const {
  return compute_digest(fmt::format("{} {} {}", inode, size, change_time_ns)).low;
}

std::optional<FileAttributes> read_file_attributes(const FileDescriptor& file) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      !S_ISREG(status.stx_mode))
    return std::nullopt;
  const auto convert_time = [](statx_timestamp time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  return FileAttributes{status.stx_ino, status.stx_size, convert_time(status.stx_ctime),
                        convert_time(status.stx_mtime), makedev(status.stx_dev_major, status.stx_dev_minor)};
}

}  // namespace tgfs::unwind
