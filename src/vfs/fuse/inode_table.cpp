#include "vfs/fuse/inode_table.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <optional>
#include <set>
#include <vector>

namespace tgfs::fuse {
namespace {

uint64_t count_inode_bytes(std::string_view path) {
  constexpr uint64_t kTableEntryBytes = 128;
  return sizeof(Inode) + kTableEntryBytes + path.size();
}

}  // namespace

InodeTable::InodeTable(const std::shared_ptr<MemoryBudget>& budget)
    : memory_(budget),
      max_byte_count_(budget->get_limit_bytes() / 32),
      root_(add_lookup(nullptr, "", {{FileType::kDirectory}})) {}

InodePointer InodeTable::get_inode(fuse_ino_t id) {
  const InodePointer& inode = inodes_.at(id);
  inode->last_use = ++use_count_;
  return inode;
}

InodePointer InodeTable::add_lookup(const InodePointer& parent, std::string path, const FileStatus& status) {
  auto found = is_directory(status) ? directories_.find(path) : directories_.end();
  if (found != directories_.end() && is_replaced(*inodes_.at(found->second), status))
    directories_.erase(std::exchange(found, directories_.end()));
  const fuse_ino_t id = found != directories_.end() ? found->second : ++last_id_;
  if (!contains(id)) {
    if (memory_.size() > eviction_byte_count_) evict_inodes();
    // Never refused, so that a client can still reach `ctl` or remove a group.
    memory_.force_size(memory_.size() + count_inode_bytes(path));
    const InodePointer& created = inodes_[id] =
        std::make_shared<Inode>(Inode{.id = id, .parent = parent, .path = std::move(path)});
    if (is_directory(status)) directories_.emplace(created->path, id);
  }
  InodePointer inode = get_inode(id);
  ++inode->lookup_count;
  // A listing and a predicted lookup have no version.
  const std::optional<FileVersion> last_version = std::exchange(inode->status, status).version;
  if (!status.version) inode->status.version = last_version;
  if (!status.permissions && last_version) inode->status.permissions = last_version->permissions;
  if (is_directory(status) && parent && parent->open_count == 0)
    inode->retention = std::max(inode->retention, Retention::kNamed);
  return inode;
}

void InodeTable::forget_lookups(fuse_ino_t id, uint64_t lookup_count) {
  const auto found = inodes_.find(id);
  if (found != inodes_.end() && (found->second->lookup_count -= lookup_count) == 0)
    erase_inode(*found->second);
}

void InodeTable::rename_inodes(const std::string& source, const std::string& destination,
                               const InodePointer& new_parent) {
  if (source == destination) return;
  unlink_directory(destination);
  for (const auto& [id, inode] : inodes_) {
    std::string& path = inode->path;
    if (!path.starts_with(source) || (path.size() > source.size() && path[source.size()] != '/')) continue;
    const auto found = directories_.find(path);
    const bool is_linked = found != directories_.end() && found->second == id;
    if (is_linked) directories_.erase(found);
    if (path == source) inode->parent = new_parent;
    path.replace(0, source.size(), destination);
    memory_.force_size(memory_.size() + destination.size() - source.size());
    if (!is_linked) continue;
    directories_.erase(path);  // Its key points into another inode.
    directories_.emplace(path, id);
  }
}

void InodeTable::erase_inode(const Inode& inode) {
  const fuse_ino_t id = inode.id;
  if (const auto found = directories_.find(inode.path); found != directories_.end() && found->second == id)
    directories_.erase(found);
  memory_.force_size(memory_.size() - count_inode_bytes(inode.path));
  inodes_.erase(id);
}

// readlink sends no request to a file system. The mount point may differ in another mount namespace, so each
// suffix of a path is a candidate.
std::vector<InodePointer> InodeTable::find_working_directories() const {
  std::vector<InodePointer> inodes;
  std::error_code error;
  for (const auto& process : std::filesystem::directory_iterator("/proc", error)) {
    const std::string path = std::filesystem::read_symlink(process.path() / "cwd", error);
    for (size_t offset = 0; offset < path.size(); offset = path.find('/', offset + 1)) {
      if (const auto found = directories_.find(path.substr(offset)); found != directories_.end())
        inodes.push_back(inodes_.at(found->second));
    }
  }
  return inodes;
}

void InodeTable::evict_inodes() {
  std::set<std::tuple<Retention, uint64_t, fuse_ino_t>> unused;
  const uint64_t min_age = inodes_.size() / 8;  // The latest ones may be between a lookup and its open.
  const auto add_if_unused = [&](fuse_ino_t id) {
    const auto found = inodes_.find(id);
    if (found != inodes_.end() && found->second.use_count() == 1 &&
        use_count_ - found->second->last_use > min_age)
      unused.emplace(found->second->retention, found->second->last_use, id);
  };
  for (const auto& [id, inode] : inodes_) add_if_unused(id);
  const uint64_t step_bytes = max_byte_count_ / 4;
  std::optional<std::vector<InodePointer>> pinned_inodes;
  while (!unused.empty() && memory_.size() > max_byte_count_ - step_bytes) {
    const auto [retention, last_use, id] = unused.extract(unused.begin()).value();
    if (retention == Retention::kEntered && !pinned_inodes) pinned_inodes = find_working_directories();
    const InodePointer& inode = inodes_.at(id);
    if (inode.use_count() > 1) continue;
    const fuse_ino_t parent_id = inode->parent->id;
    erase_inode(*inode);
    add_if_unused(parent_id);
  }
  eviction_byte_count_ = std::max(memory_.size() + step_bytes, max_byte_count_);
}

std::optional<uint64_t> find_inode_number(const Inode& inode) {
  return inode.status.version && !inode.is_predicted ? std::optional(inode.status.version->inode_number)
                                                     : std::nullopt;
}

bool is_replaced(const Inode& inode, const FileStatus& status) {
  const std::optional<uint64_t> number = find_inode_number(inode);
  return number && status.version && *number != status.version->inode_number;
}

mode_t get_file_format(FileType type) {
  if (type == FileType::kLink) return S_IFLNK;
  return type == FileType::kDirectory ? S_IFDIR : S_IFREG;
}

struct stat make_stat(const Inode& inode) {
  static const uid_t user = ::getuid();
  static const gid_t group = ::getgid();
  static const time_t start_time = std::time(nullptr);
  struct stat result {};
  result.st_ino = get_serial_number(inode.path);
  const auto [type, is_writable] = inode.status.attributes;
  result.st_mode = get_file_format(type) | S_IRUSR | (is_writable ? S_IWUSR : 0) |
                   (type == FileType::kDirectory ? S_IXUSR : 0) | (type == FileType::kLink ? ACCESSPERMS : 0);
  if (inode.status.permissions) result.st_mode = get_file_format(type) | *inode.status.permissions;
  result.st_nlink = 1;  // For a directory, tells find that the number of subdirectories is unknown.
  result.st_uid = user;
  result.st_gid = group;
  result.st_size = static_cast<off_t>(inode.status.size.value_or(0));
  result.st_blocks = (result.st_size + 511) / 512;
  result.st_blksize = kMaxWriteBytes;  // Programs size their buffers by it.
  result.st_atime = result.st_mtime = std::time(nullptr);
  // tar reports a change if this time differs between its open and its close.
  result.st_ctime = type == FileType::kDirectory ? start_time : result.st_mtime;
  if (const std::optional<FileVersion>& version = inode.status.version) {
    result.st_atim = result.st_mtim =
        result.st_ctim = {version->modification_seconds, version->modification_nanoseconds};
    // `tail -F` detects a rotation by the number.
    if (type != FileType::kDirectory) result.st_ino ^= version->inode_number;
  }
  return result;
}

ino_t get_serial_number(std::string_view path) { return std::hash<std::string_view>()(path); }

}  // namespace tgfs::fuse
