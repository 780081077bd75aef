#include "provider/exports/local_mounts.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <mutex>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";
constexpr std::array<std::string_view, 7> kLocalTypes{"ext2",  "ext3", "ext4", "xfs",
                                                      "btrfs", "f2fs", "tmpfs"};
constexpr std::array<std::string_view, 5> kPrivateTypes{"overlay", "fuse.fuse-overlayfs", "zfs", "ramfs",
                                                        "rootfs"};

MountKind classify_type(std::string_view type) {
  if (std::ranges::count(kLocalTypes, type) > 0) return MountKind::kLocal;
  if (std::ranges::count(kPrivateTypes, type) > 0) return MountKind::kPrivate;
  // A union gives a file another inode number when it copies the file to a writable branch.
  if (type.starts_with("fuse.unionfs") || type == "fuse.mergerfs") return MountKind::kOther;
  return type == "fuse" || type.starts_with("fuse.") ? MountKind::kFuse : MountKind::kOther;
}

std::map<int, MountKind> read_mount_kinds() {
  constexpr std::string_view kTypePrefix = " - ";
  const std::string table = read_file(kMountTablePath).value_or("");
  std::map<int, MountKind> kinds;
  for (size_t index = table.find(kTypePrefix); index != std::string::npos;
       index = table.find(kTypePrefix, index + 1)) {
    const size_t line_begin = table.rfind('\n', index) + 1;
    int mount_id = 0;
    std::from_chars(&table[line_begin], &table[index], mount_id);
    const std::string_view fields = std::string_view(table).substr(index + kTypePrefix.size());
    kinds.emplace(mount_id, classify_type(fields.substr(0, fields.find(' '))));
  }
  return kinds;
}

class LocalMounts {
 public:
  MountKind get_kind(int mount_id) {
    const std::lock_guard lock(mutex_);
    // Mount IDs are reused. The kernel reports each change of the table as an exceptional condition.
    pollfd change{table_.get(), POLLPRI, 0};
    if (!table_ || poll(&change, 1, 0) != 0) kinds_ = read_mount_kinds();
    const auto found = kinds_.find(mount_id);
    return found == kinds_.end() ? MountKind::kDetached : found->second;
  }

 private:
  std::mutex mutex_;
  const FileDescriptor table_{open(kMountTablePath, O_RDONLY | O_CLOEXEC)};
  std::map<int, MountKind> kinds_ = read_mount_kinds();
};

}  // namespace

MountKind get_mount_kind(int descriptor) {
  static LocalMounts& local_mounts = *new LocalMounts;  // Never destroyed: worker threads outlive main.
  // Unlike fstatfs and statx, this call does not ask the file system for attributes. With an empty handle it
  // fails with EOVERFLOW and still returns the mount ID.
  file_handle handle{};
  int mount_id = -1;
  name_to_handle_at(descriptor, "", &handle, &mount_id, AT_EMPTY_PATH);
  if (mount_id < 0) {  // The file system has no handles.
    constexpr std::string_view kLabel = "mnt_id:\t";
    const std::string text = read_file(fmt::format("/proc/self/fdinfo/{}", descriptor)).value_or("");
    if (const size_t index = text.find(kLabel); index != std::string::npos)
      std::from_chars(&text[index + kLabel.size()], text.data() + text.size(), mount_id);
  }
  return local_mounts.get_kind(mount_id);
}

}  // namespace tgfs
