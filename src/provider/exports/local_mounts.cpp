#include "provider/exports/local_mounts.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <mutex>
#include <vector>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";
// Each type with the separators that surround it in a line of the mount table.
constexpr std::array<std::string_view, 7> kLocalTypes{" - ext2 ",  " - ext3 ", " - ext4 ", " - xfs ",
                                                      " - btrfs ", " - f2fs ", " - tmpfs "};

std::vector<int> read_local_mount_ids() {
  const std::string table = read_file(kMountTablePath).value_or("");
  std::vector<int> mount_ids;
  for (const std::string_view type : kLocalTypes) {
    for (size_t index = table.find(type); index != std::string::npos; index = table.find(type, index + 1)) {
      const size_t line_begin = table.rfind('\n', index) + 1;
      std::from_chars(&table[line_begin], &table[index], mount_ids.emplace_back());
    }
  }
  return mount_ids;
}

class LocalMounts {
 public:
  bool contains(int mount_id) {
    const std::lock_guard lock(mutex_);
    // Mount IDs are reused. The kernel reports each change of the table as an exceptional condition.
    pollfd change{table_.get(), POLLPRI, 0};
    if (!table_ || poll(&change, 1, 0) != 0) mount_ids_ = read_local_mount_ids();
    return std::ranges::find(mount_ids_, mount_id) != mount_ids_.end();
  }

 private:
  std::mutex mutex_;
  const FileDescriptor table_{open(kMountTablePath, O_RDONLY | O_CLOEXEC)};
  std::vector<int> mount_ids_ = read_local_mount_ids();
};

}  // namespace

bool is_on_local_mount(int descriptor) {
  static LocalMounts& local_mounts = *new LocalMounts;  // Never destroyed: worker threads outlive main.
  // Unlike fstatfs and statx, this call does not ask the file system for attributes. With an empty handle it
  // fails with EOVERFLOW and still returns the mount ID.
  file_handle handle{};
  int mount_id = -1;
  name_to_handle_at(descriptor, "", &handle, &mount_id, AT_EMPTY_PATH);
  return local_mounts.contains(mount_id);
}

}  // namespace tgfs
