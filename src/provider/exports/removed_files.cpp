#include "provider/exports/removed_files.h"

#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <list>
#include <mutex>

#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxTotalBytes = uint64_t{4} << 20;

using RemovalKey = std::tuple<uint64_t, dev_t, ino_t>;

struct RemovedFile {
  RemovalKey key;
  struct stat status;
  std::string content;

  uint64_t count_bytes() const { return sizeof(RemovedFile) + content.capacity(); }
};

struct Registry {
  std::mutex mutex;
  std::list<RemovedFile> files;  // The latest one first.
  uint64_t byte_count = 0;
};

// Never destroyed, because a blocked worker thread can outlive `main`.
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

RemovalKey make_key(uint64_t undo_id, const Inode& directory) {
  return {undo_id, directory.get_status().st_dev, directory.get_status().st_ino};
}

std::optional<RemovedFile> take_file(const RemovalKey& key) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto position = std::ranges::find(registry.files, key, &RemovedFile::key);
  if (position == registry.files.end()) return std::nullopt;
  registry.byte_count -= position->count_bytes();
  RemovedFile file = std::move(*position);
  registry.files.erase(position);
  return file;
}

}  // namespace

void save_removed_file(uint64_t undo_id, const Inode& directory, const Inode& inode) {
  struct stat status = inode.get_status();
  if (std::cmp_greater(status.st_size, kMaxFileBytes)) return;
  Result<std::string> content =
      FileReader::open_inode(inode, Blocking::kAllowed).and_then([](FileReader reader) {
        return reader.read_bytes(0, kMaxFileBytes + 1);
      });
  if (!content || content->size() > kMaxFileBytes) return;
  // With an ACL, the mode alone could grant more.
  const std::string path = fmt::format("/proc/self/fd/{}", inode.get_descriptor());
  if (getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0) status.st_mode &= S_IRWXU;
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.files.push_front({make_key(undo_id, directory), status, std::move(*content)});
  registry.byte_count += registry.files.front().count_bytes();
  for (; registry.byte_count > kMaxTotalBytes; registry.files.pop_back())
    registry.byte_count -= registry.files.back().count_bytes();
}

Status restore_removed_file(uint64_t undo_id, const Inode& directory, const FileDescriptor& file) {
  const std::optional<RemovedFile> removed = take_file(make_key(undo_id, directory));
  if (!removed || lseek(file.get(), 0, SEEK_END) != 0) return {};
  const struct stat& status = removed->status;
  const mode_t mask = fchown(file.get(), -1, status.st_gid) == 0 ? ACCESSPERMS : S_IRWXU;
  if (fchmod(file.get(), status.st_mode & mask) != 0) return make_system_error("fchmod");
  return write_at_offset(file.get(), removed->content, 0).and_then([&] {
    const std::array<timespec, 2> times{status.st_atim, status.st_mtim};
    return futimens(file.get(), times.data()) == 0 ? sync_descriptor(file) : make_system_error("futimens");
  });
}

}  // namespace tgfs
