// The inodes that the kernel holds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <deque>
#include <vector>

#include "protocol/front_end/group_service.h"

namespace tgfs::fuse {

// In the order of eviction. The kernel can't look up an O_PATH descriptor again.
enum class Retention : uint8_t {
  kTransient,  // A file, or a directory that only walks such as `find` have visited.
  kNamed,      // A directory that was looked up while its parent was not open.
  kEntered,    // A directory that may be the working directory of a process that /proc doesn't show.
};

// sendfile reads through the page cache, and copies nothing from an inode of size 0. So the kernel's inode of
// a generated file has this size, which makes such a read arrive here and fail; the caller then falls back to
// read.
inline constexpr off_t kGeneratedInodeSize = 4096;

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
  bool has_nominal_size = false;  // A real file that reported size 0 has kGeneratedInodeSize in the kernel.
  Retention retention = Retention::kTransient;
  // A listing gives a directory the current time, which the kernel caches. tar compares the times at its open
  // and close, so that time stays until `listed_time_expiry`, and then until the directory is closed.
  std::optional<time_t> listed_time;
  TimePoint listed_time_expiry;
  // Of an export's root at its open with `listed_time`, which a later change ends.
  std::optional<FileVersion> opened_version;

  void expire_listed_time() {
    const bool is_changed = opened_version && status.version != opened_version;
    if (open_count == 0 ? Clock::now() > listed_time_expiry : is_changed) listed_time.reset();
  }
  std::string get_child_path(std::string_view name) const { return fmt::format("{}/{}", path, name); }
};

// A directory keeps its inode. A file gets a new one at each lookup, because the kernel serializes the writes
// on an inode, and one tool's slow write must not block another's.
//
// The kernel keeps unused inodes until it needs the memory, and no notification evicts them safely (see
// journal/memory-budgets.md). So the table evicts those to which it has the only pointer. A request for one
// fails with ESTALE, and the kernel then looks its path up again.
class InodeTable {
 public:
  explicit InodeTable(const std::shared_ptr<MemoryBudget>& budget);

  bool contains(fuse_ino_t id) const { return inodes_.contains(id); }
  InodePointer get_inode(fuse_ino_t id);
  // Counts one reference by the kernel to the child of `parent` at `path`.
  InodePointer add_lookup(const InodePointer& parent, std::string path, const FileStatus& status);
  // Prevents the eviction of `inode` for `duration`. Returns false if half of the table is pinned already.
  bool pin_inode(const InodePointer& inode, Duration duration);
  void forget_lookups(fuse_ino_t id, uint64_t lookup_count);
  // Makes the next lookup of `path` create an inode: the kernel refuses to reuse that of a removed directory.
  void unlink_directory(const std::string& path) { directories_.erase(path); }

 private:
  void erase_inode(const Inode& inode);
  std::vector<InodePointer> find_working_directories() const;
  void expire_pins();
  void evict_inodes();

  absl::flat_hash_map<fuse_ino_t, InodePointer> inodes_;
  absl::flat_hash_map<std::string_view, fuse_ino_t> directories_;  // The keys point into `inodes_`.
  MemoryReservation memory_;
  uint64_t max_byte_count_;
  uint64_t eviction_byte_count_ = max_byte_count_;  // Higher while the inodes in use exceed that.
  fuse_ino_t last_id_ = FUSE_ROOT_ID - 1;
  uint64_t use_count_ = 0;
  std::deque<std::pair<TimePoint, InodePointer>> pins_;  // With their expiries.
  uint64_t pinned_byte_count_ = 0;
  InodePointer root_;
};

inline bool is_directory(const FileStatus& status) { return status.attributes.type == FileType::kDirectory; }
inline bool is_generated_file(const FileStatus& status) { return !is_directory(status) && !status.size; }

// Generated files have size 0, as in /proc.
struct stat make_stat(const Inode& inode);

// Returns the part of `st_ino` that the path gives. It ignores `id`: cp compares the results of stat and
// fstat.
ino_t get_serial_number(std::string_view path);

}  // namespace tgfs::fuse
