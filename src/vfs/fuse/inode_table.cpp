#include "vfs/fuse/inode_table.h"

#include <unistd.h>

#include <ctime>

namespace tgfs::fuse {

InodeTable::InodeTable() { add_lookup("", {{FileType::kDirectory}}); }

std::string InodeTable::get_child_path(fuse_ino_t parent, std::string_view name) {
  return fmt::format("{}/{}", get_inode(parent).path, name);
}

fuse_ino_t InodeTable::add_lookup(std::string path, const FileStatus& status) {
  if (const auto found = directories_.find(path); found != directories_.end() && is_directory(status)) {
    Inode& inode = get_inode(found->second);
    ++inode.lookup_count;
    inode.status = status;
    return found->second;
  }
  const Inode& inode = inodes_[++last_id_] = {std::move(path), status, 1};
  if (is_directory(status)) directories_.emplace(inode.path, last_id_);
  return last_id_;
}

void InodeTable::forget_lookups(fuse_ino_t id, uint64_t lookup_count) {
  Inode& inode = get_inode(id);
  inode.lookup_count -= lookup_count;
  if (inode.lookup_count > 0) return;
  if (const auto found = directories_.find(inode.path); found != directories_.end() && found->second == id) {
    directories_.erase(found);
  }
  inodes_.erase(id);
}

struct stat make_stat(const Inode& inode) {
  static const uid_t user = ::getuid();
  static const gid_t group = ::getgid();
  struct stat result {};
  result.st_ino = get_serial_number(inode.path);
  result.st_mode = (is_directory(inode.status) ? S_IFDIR | S_IXUSR : S_IFREG) | S_IRUSR |
                   (inode.status.attributes.is_writable ? S_IWUSR : 0);
  result.st_nlink = 1;  // For a directory, tells find that the number of subdirectories is unknown.
  result.st_uid = user;
  result.st_gid = group;
  result.st_size = static_cast<off_t>(inode.status.size.value_or(0));
  result.st_blocks = (result.st_size + 511) / 512;
  result.st_blksize = kMaxWriteBytes;  // Programs size their buffers by it.
  result.st_atime = result.st_mtime = result.st_ctime = std::time(nullptr);
  return result;
}

ino_t get_serial_number(std::string_view path) { return std::hash<std::string_view>()(path); }

}  // namespace tgfs::fuse
