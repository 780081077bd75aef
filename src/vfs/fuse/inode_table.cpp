#include "vfs/fuse/inode_table.h"

#include <unistd.h>

#include <ctime>

namespace tgfs::fuse {

constexpr uint64_t kInodeOverheadBytes = 256;

InodeTable::InodeTable(const std::shared_ptr<MemoryBudget>& budget)
    : max_cached_bytes_(budget->get_limit_bytes() / 32), memory_(budget) {
  add_lookup("", {{FileType::kDirectory}});
}

// The excess is not counted: no client could free it, and it would make their calls fail.
void InodeTable::set_byte_count(uint64_t byte_count) {
  byte_count_ = byte_count;
  memory_.force_size(std::min(byte_count, max_cached_bytes_));
}

std::string InodeTable::get_child_path(fuse_ino_t parent, std::string_view name) {
  return fmt::format("{}/{}", get_inode(parent).path, name);
}

fuse_ino_t InodeTable::add_lookup(std::string path, const FileStatus& status) {
  // A top-level directory then gets a new inode, which makes the kernel forget all unused inodes below the
  // old one. A notification would do so too, but needs a lock that a lookup holds while it waits for this
  // thread.
  if (is_full() && path.rfind('/') == 0) unlink_directory(path);
  if (const auto found = directories_.find(path); found != directories_.end() && is_directory(status)) {
    Inode& inode = get_inode(found->second);
    ++inode.lookup_count;
    inode.status = status;
    return found->second;
  }
  set_byte_count(byte_count_ + kInodeOverheadBytes + path.size());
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
  set_byte_count(byte_count_ - kInodeOverheadBytes - inode.path.size());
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
