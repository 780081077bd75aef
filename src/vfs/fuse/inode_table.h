// The inodes that the kernel holds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include "protocol/front_end/group_service.h"

namespace tgfs::fuse {

struct Inode {
  std::string path;  // Empty for the root; otherwise it starts with `/`.
  FileStatus status;
  uint64_t lookup_count = 0;
  uint32_t open_count = 0;
};

// A directory keeps its inode. A file gets a new one at each lookup, because the kernel serializes the writes
// on an inode, and one tool's slow write must not block another's.
class InodeTable {
 public:
  explicit InodeTable(const std::shared_ptr<MemoryBudget>& budget);

  Inode& get_inode(fuse_ino_t id) { return inodes_.at(id); }
  std::string get_child_path(fuse_ino_t parent, std::string_view name);
  // Counts one reference by the kernel.
  fuse_ino_t add_lookup(std::string path, const FileStatus& status);
  void forget_lookups(fuse_ino_t id, uint64_t lookup_count);
  // Makes the next lookup of `path` create an inode: the kernel refuses to reuse that of a removed directory.
  void unlink_directory(const std::string& path) { directories_.erase(path); }

  bool is_full() const { return byte_count_ > max_cached_bytes_; }

 private:
  void set_byte_count(uint64_t byte_count);

  absl::node_hash_map<fuse_ino_t, Inode> inodes_;
  absl::flat_hash_map<std::string_view, fuse_ino_t> directories_;  // The keys point into `inodes_`.
  // The kernel keeps unused inodes until it needs the memory. Beyond this size, they are evicted.
  uint64_t max_cached_bytes_;
  uint64_t byte_count_ = 0;
  MemoryReservation memory_;
  fuse_ino_t last_id_ = FUSE_ROOT_ID - 1;
};

inline bool is_directory(const FileStatus& status) { return status.attributes.type == FileType::kDirectory; }
inline bool is_generated_file(const FileStatus& status) { return !is_directory(status) && !status.size; }

// Generated files have size 0, as in /proc.
struct stat make_stat(const Inode& inode);

// Returns `st_ino`, which depends only on the path: cp compares the results of stat and fstat.
ino_t get_serial_number(std::string_view path);

}  // namespace tgfs::fuse
