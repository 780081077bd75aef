#include "provider/exports/local_mounts.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <mutex>
#include <sstream>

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

struct Mount {
  MountKind kind = MountKind::kDetached;
  int id = 0;
  std::string path;
  std::string source;  // Such as SERVER:/DIRECTORY.
};

std::map<int, Mount> read_mounts() {
  constexpr std::string_view kTypePrefix = " - ";
  const std::string table = read_file(kMountTablePath).value_or("");
  std::map<int, Mount> mounts;
  for (size_t index = table.find(kTypePrefix); index != std::string::npos;
       index = table.find(kTypePrefix, index + 1)) {
    const size_t line_begin = table.rfind('\n', index) + 1;
    Mount mount;
    std::string word;
    std::istringstream(table.substr(line_begin, index - line_begin)) >> mount.id >> word >> word >> word >>
        mount.path;
    std::istringstream(table.substr(index, table.find('\n', index) - index)) >> word >> word >> mount.source;
    mount.kind = classify_type(word);
    mounts.emplace(mount.id, mount);
  }
  return mounts;
}

class LocalMounts {
 public:
  Mount get_mount(int mount_id) {
    const std::lock_guard lock(mutex_);
    // Mount IDs are reused. The kernel reports each change of the table as an exceptional condition.
    pollfd change{table_.get(), POLLPRI, 0};
    if (!table_ || poll(&change, 1, 0) != 0) mounts_ = read_mounts();
    const auto found = mounts_.find(mount_id);
    return found == mounts_.end() ? Mount() : found->second;
  }

 private:
  std::mutex mutex_;
  const FileDescriptor table_{open(kMountTablePath, O_RDONLY | O_CLOEXEC)};
  std::map<int, Mount> mounts_ = read_mounts();
};

Mount find_mount(int descriptor) {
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
  return local_mounts.get_mount(mount_id);
}

}  // namespace

MountKind get_mount_kind(int descriptor) { return find_mount(descriptor).kind; }

bool may_be_remount(int first_descriptor, int second_descriptor) {
  const Mount first = find_mount(first_descriptor);
  const Mount second = find_mount(second_descriptor);
  if (first.kind == MountKind::kDetached || second.kind == MountKind::kDetached) return true;
  // The default source of a FUSE mount, the device or the program's name, identifies no storage.
  const bool names_storage =
      first.source != "/dev/fuse" && first.source.find_first_of("/:") != std::string::npos;
  return first.id != second.id && first.source == second.source &&
         (names_storage || first.path == second.path);
}

}  // namespace tgfs
