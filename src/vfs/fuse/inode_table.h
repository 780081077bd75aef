// The inodes that the kernel holds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <vector>

#include "protocol/front_end/group_service.h"

namespace tgfs::fuse {

// In the order of eviction. The kernel can't look up an O_PATH descriptor again.
enum class Retention : uint8_t {
  kTransient,  // A file, or a directory that only walks such as `find` have visited.
  kNamed,      // A directory that was looked up while its parent was not open.
  kEntered,    // A directory that may be the working directory of a process that /proc doesn't show.
};

// What a read into the kernel's page cache gets. See cache_guard.h.
enum class CacheAccess : uint8_t { kRefused, kGuarded, kAllowed };

struct Inode;
using InodePointer = std::shared_ptr<Inode>;

struct Inode {
  fuse_ino_t id = 0;
  InodePointer parent;
  std::string path;  // Empty for the root; otherwise it starts with `/`.
  FileStatus status;
  uint64_t lookup_count = 0;
  uint64_t last_use = 0;
  uint32_t open_count = 0;
  CacheAccess cache_access = CacheAccess::kRefused;
  bool is_predicted = false;    // Of the latest lookup. See PathStatus.
  bool has_end_marker = false;  // See mark_end_of_file.
  Retention retention = Retention::kTransient;

  std::string get_child_path(std::string_view name) const { return fmt::format("{}/{}", path, name); }
};

// A directory keeps its inode, until another real one takes its path. A file gets a new one at each lookup,
// because the kernel serializes the writes on an inode, and one tool's slow write must not block another's.
//
// The kernel keeps unused inodes until it needs the memory, and no notification evicts them safely (see
// journal/memory-budgets.md). So the table evicts those to which it has the only pointer. A request for one
// fails with ESTALE, and the kernel then looks its path up again.
class InodeTable {
 public:
  explicit InodeTable(const std::shared_ptr<MemoryBudget>& budget);

  // Later inodes get IDs above `last_id`.
  void skip_ids(fuse_ino_t last_id) { last_id_ = last_id; }
  bool contains(fuse_ino_t id) const { return inodes_.contains(id); }
  InodePointer get_inode(fuse_ino_t id);
  // Counts one reference by the kernel to the child of `parent` at `path`.
  InodePointer add_lookup(const InodePointer& parent, std::string path, const FileStatus& status);
  void forget_lookups(fuse_ino_t id, uint64_t lookup_count);
  // Makes the next lookup of `path` create an inode: the kernel refuses to reuse that of a removed directory.
  void unlink_directory(const std::string& path) { directories_.erase(path); }
  // Gives the inodes at and below `source` their new paths, because descriptors and working directories move
  // too.
  void rename_inodes(const std::string& source, const std::string& destination,
                     const InodePointer& new_parent);

 private:
  void erase_inode(const Inode& inode);
  std::vector<InodePointer> find_working_directories() const;
  void evict_inodes();

  absl::flat_hash_map<fuse_ino_t, InodePointer> inodes_;
  absl::flat_hash_map<std::string_view, fuse_ino_t> directories_;  // The keys point into `inodes_`.
  MemoryReservation memory_;
  uint64_t max_byte_count_;
  uint64_t eviction_byte_count_ = max_byte_count_;  // Higher while the inodes in use exceed that.
  fuse_ino_t last_id_ = FUSE_ROOT_ID - 1;
  uint64_t use_count_ = 0;
  InodePointer root_;
};

inline bool is_directory(const FileStatus& status) { return status.attributes.type == FileType::kDirectory; }
inline bool is_generated_file(const FileStatus& status) { return !is_directory(status) && !status.size; }

// Returns the number of the single real file or directory that `inode` stands for.
std::optional<uint64_t> find_inode_number(const Inode& inode);
// Whether `status` is that of another real file or directory, which has taken the path of `inode`. The lookup
// of an export's root asks no node, so that root follows its path.
bool is_replaced(const Inode& inode, const FileStatus& status);

// Returns the file type bits of `st_mode`.
mode_t get_file_format(FileType type);

// Generated files have size 0, as in /proc.
struct stat make_stat(const Inode& inode);

// Returns the part of `st_ino` that the path gives. It ignores `id`: cp compares the results of stat and
// fstat.
ino_t get_serial_number(std::string_view path);

}  // namespace tgfs::fuse
