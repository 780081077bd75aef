// Pins and reads real files, without blocking when the caller forbids it.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/common/file_descriptor.h"
#include "provider/entry/entry.h"
#include "provider/exports/local_mounts.h"

namespace tgfs {

// The most that one call copies on the event loop.
inline constexpr uint64_t kMaxNonBlockingReadBytes = uint64_t{1} << 20;

constexpr uint64_t count_nanoseconds(const timespec& time) {
  return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

class Inode;
using InodePointer = std::shared_ptr<const Inode>;

// Holds a file of any type by an O_PATH descriptor, which opens no FIFO or device, and whose close flushes
// nothing to a server.
class Inode {
 public:
  // Pins `path`, relative to `directory_descriptor`. `flags` has O_NOFOLLOW, O_DIRECTORY or both.
  static Result<InodePointer> pin_path(int directory_descriptor, const std::string& path, int flags,
                                       Blocking blocking);

  Inode(FileDescriptor descriptor, const struct stat& status, MountKind mount_kind);
  Inode(const Inode&) = delete;
  Inode& operator=(const Inode&) = delete;
  ~Inode();

  int get_descriptor() const { return descriptor_.get(); }
  // The status when the file was pinned.
  const struct stat& get_status() const { return status_; }
  Result<struct stat> read_status(Blocking blocking) const;
  bool is_local() const { return mount_kind_ == MountKind::kLocal; }
  bool is_on_fuse() const { return mount_kind_ == MountKind::kFuse; }
  bool is_shared() const { return may_be_shared(mount_kind_); }
  FileVersion make_version(const struct stat& status) const;
  // Returns ESTALE if open_file would open another file, as it does on a FUSE file system that works with
  // paths after another host has replaced the file. Blocks unless the file is local.
  Status check_identity() const;
  // Prefers file handles: a server can reuse the number of a pinned inode, and a FUSE file system that works
  // with paths can change it. A shared file system that was mounted again has another device number.
  bool is_same_file(const Inode& other) const;
  // Whether the kernel generates the content at each read, as in procfs. Its size is then nominal. Blocks
  // only where open_file would.
  bool is_pseudo_file() const;

  // Pins `name` in this directory. Follows no symbolic link, and triggers an automount.
  Result<InodePointer> pin_child(const std::string& name, Blocking blocking) const;
  // Opens the pinned file, even if it has since been renamed or removed. Refuses all but regular files.
  Result<FileDescriptor> open_file(int flags, Blocking blocking) const;
  // As chmod. Blocks.
  Status set_permissions(mode_t permissions) const;

 private:
  FileDescriptor descriptor_;
  struct stat status_;
  MountKind mount_kind_;
  uint64_t birth_nanoseconds_ = 0;
  mutable std::atomic<uint64_t> expected_number_ = status_.st_ino;
  mutable std::atomic<bool> was_opened_for_writing_ = false;
  mutable std::atomic<int64_t> file_system_type_ = 0;  // 0 until is_pseudo_file needs it.
  bool has_unknown_size_ = false;                      // A pseudo file with size 0.
  std::string file_handle_;  // Only for a regular file that is not local, if its file system has handles.
};

// Reads a file during one operation.
class FileReader {
 public:
  static Result<FileReader> open_inode(const Inode& inode, Blocking blocking);

  // The size when this reader was opened.
  uint64_t get_size() const { return size_; }
  // Returns fewer than `length` bytes only at the end of the file.
  Result<std::string> read_bytes(uint64_t offset, uint64_t length);
  // Reads a pseudo file into memory, so that the size is right and all reads see one version.
  Status load_content();
  // Returns the offset after the `newline_count`th newline before `end`, or else `min_offset`.
  Result<uint64_t> find_line_start(uint64_t end, uint64_t newline_count, uint64_t min_offset = 0);

 private:
  FileReader(FileDescriptor file, uint64_t size, Blocking blocking);
  Result<std::string> read_cached_bytes(uint64_t offset, uint64_t length);

  FileDescriptor file_;
  uint64_t size_;
  Blocking blocking_;
  uint64_t cached_byte_count_ = 0;
  std::optional<std::string> loaded_content_;
};

// Returns whether the file has `data` at `offset`. One without read permission is no copy's source, and
// counts as different.
Result<bool> has_bytes(const Inode& inode, std::string_view data, uint64_t offset);

// Returns only the size and the modification time, for which a network file system asks its server.
Result<struct stat> fetch_status(int descriptor);

// Returns EMFILE if `descriptor` is one of those that stay free for `resume` and for links. `name` is the
// file's.
Status check_descriptor_reserve(const FileDescriptor& descriptor, std::string_view name);

// Runs `cleanup` on a new thread, for a destructor that must not block.
void run_detached(const std::function<void()>& cleanup);

}  // namespace tgfs
