#include "provider/exports/inode.h"

#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <thread>

#include "base/common/file_version.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

// The last close of a removed file frees its blocks, which takes long above this size.
constexpr off_t kMaxInlineReleaseBytes = off_t{16} << 20;
constexpr int kMaxReservedDescriptorCount = 4096;
constexpr uint64_t kPageBytes = 4096;

// Opens `path` from the kernel's directory cache alone. Before Linux 5.12, this always would block.
Result<FileDescriptor> open_cached_path(int directory_descriptor, const std::string& path, int flags) {
  const open_how how{.flags = static_cast<uint64_t>(flags), .resolve = RESOLVE_CACHED};
  FileDescriptor descriptor(
      static_cast<int>(syscall(SYS_openat2, directory_descriptor, path.c_str(), &how, sizeof(how))));
  if (descriptor) return descriptor;
  return errno == ENOENT ? make_system_error(path) : make_would_block_error();
}

Result<FileDescriptor> open_path(int directory_descriptor, const std::string& path, int flags,
                                 Blocking blocking) {
  if (blocking == Blocking::kForbidden) return open_cached_path(directory_descriptor, path, flags);
  FileDescriptor descriptor(TEMP_FAILURE_RETRY(openat(directory_descriptor, path.c_str(), flags)));
  if (!descriptor) return make_system_error(path);
  return descriptor;
}

// tmpfs refuses RWF_NOWAIT, but its pages are as resident as the daemon's own. `descriptor` is on a local
// mount.
bool is_on_tmpfs(int descriptor) {
  struct statfs status {};
  return fstatfs(descriptor, &status) == 0 && status.f_type == TMPFS_MAGIC;
}

std::string read_file_handle(int descriptor) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (name_to_handle_at(descriptor, "", handle, &mount_id, AT_EMPTY_PATH) != 0) return "";
  return {buffer.data(), sizeof(file_handle) + handle->handle_bytes};
}

// Also refreshes the kernel's cached status.
std::optional<uint64_t> fetch_inode_number(int descriptor) {
  struct statx status {};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_INO, &status) != 0)
    return std::nullopt;
  return status.stx_ino;
}

uint64_t read_birth_nanoseconds(int descriptor) {
  struct statx status {};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return 0;
  return count_nanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

std::string_view get_type_name(mode_t mode) {
  if (S_ISFIFO(mode)) return "FIFO";
  if (S_ISDIR(mode)) return "directory";
  return S_ISSOCK(mode) ? "socket" : "device";
}

}  // namespace

Result<InodePointer> Inode::pin_path(int directory_descriptor, const std::string& path, int flags,
                                     Blocking blocking) {
  Result<FileDescriptor> descriptor =
      open_path(directory_descriptor, path, flags | O_PATH | O_CLOEXEC, blocking);
  if (!descriptor) return forward_error(descriptor);
  if (const Status status = check_descriptor_reserve(*descriptor, path); !status)
    return forward_error(status);
  const MountKind mount_kind = get_mount_kind(descriptor->get());
  if (mount_kind != MountKind::kLocal && blocking == Blocking::kForbidden) return make_would_block_error();
  struct stat status {};
  if (fstat(descriptor->get(), &status) != 0) return make_system_error(path);
  if (mount_kind == MountKind::kFuse && S_ISREG(status.st_mode) &&
      fetch_inode_number(descriptor->get()).value_or(status.st_ino) != status.st_ino &&
      fstat(descriptor->get(), &status) != 0)
    return make_system_error(path);
  return std::make_shared<const Inode>(std::move(*descriptor), status, mount_kind);
}

Inode::Inode(FileDescriptor descriptor, const struct stat& status, MountKind mount_kind)
    : descriptor_(std::move(descriptor)), status_(status), mount_kind_(mount_kind) {
  if (!is_local() && S_ISREG(status.st_mode)) file_handle_ = read_file_handle(descriptor_.get());
  if (S_ISREG(status.st_mode)) birth_nanoseconds_ = read_birth_nanoseconds(descriptor_.get());
  // A pseudo file system has major number 0. The test spares most others a statfs.
  has_unknown_size_ =
      S_ISREG(status.st_mode) && status.st_size == 0 && major(status.st_dev) == 0 && is_pseudo_file();
}

Inode::~Inode() {
  if (!is_local() || !S_ISREG(status_.st_mode) || fstat(descriptor_.get(), &status_) != 0) return;
  if (status_.st_nlink == 0 && status_.st_size > kMaxInlineReleaseBytes) {
    run_detached([descriptor = descriptor_.release()] { close(descriptor); });
  }
}

Result<struct stat> Inode::read_status(Blocking blocking) const {
  if (!is_local() && blocking == Blocking::kForbidden) return make_would_block_error();
  struct stat status {};
  if (fstat(descriptor_.get(), &status) != 0) return make_system_error("fstat");
  return status;
}

FileVersion Inode::make_version(const struct stat& status) const {
  FileVersion version = make_file_version(status, has_unknown_size_);
  // `status` may be that of another host's replacement. See check_identity.
  if (mount_kind_ == MountKind::kFuse) version.inode_number = expected_number_;
  version.birth_nanoseconds = birth_nanoseconds_;
  return version;
}

Status Inode::check_identity() const {
  if (mount_kind_ != MountKind::kFuse) return {};
  const std::optional<uint64_t> number = fetch_inode_number(descriptor_.get());
  if (!number || *number == expected_number_) return {};
  return make_error(ESTALE, "another host has replaced the file since the open");
}

bool Inode::is_same_file(const Inode& other) const {
  if (status_.st_dev != other.status_.st_dev)
    return is_shared() && mount_kind_ == other.mount_kind_ && status_.st_ino == other.status_.st_ino &&
           may_be_remount(get_descriptor(), other.get_descriptor());
  if (file_handle_.empty() || other.file_handle_.empty()) return status_.st_ino == other.status_.st_ino;
  return file_handle_ == other.file_handle_;
}

bool Inode::is_pseudo_file() const {
  constexpr std::array<int64_t, 7> kTypes{PROC_SUPER_MAGIC,    SYSFS_MAGIC,   CGROUP_SUPER_MAGIC,
                                          CGROUP2_SUPER_MAGIC, DEBUGFS_MAGIC, TRACEFS_MAGIC,
                                          SECURITYFS_MAGIC};
  if (is_local() || status_.st_blocks != 0) return false;
  if (struct statfs status{}; file_system_type_ == 0 && fstatfs(descriptor_.get(), &status) == 0)
    file_system_type_ = status.f_type;
  return std::ranges::find(kTypes, file_system_type_.load()) != kTypes.end();
}

Result<InodePointer> Inode::pin_child(const std::string& name, Blocking blocking) const {
  Result<InodePointer> child = pin_path(descriptor_.get(), name, O_NOFOLLOW, blocking);
  if (!child || (*child)->is_local() || !S_ISDIR((*child)->status_.st_mode)) return child;
  // Without O_DIRECTORY, O_PATH pins the empty directory under an automount point.
  return pin_path(descriptor_.get(), name, O_NOFOLLOW | O_DIRECTORY, blocking);
}

Result<FileDescriptor> Inode::open_file(int flags, Blocking blocking) const {
  if (!S_ISREG(status_.st_mode))
    return make_error(EINVAL, "is a {}, not a regular file", get_type_name(status_.st_mode));
  if (blocking == Blocking::kForbidden) {
    if (!is_local()) return make_would_block_error();
    flags |= O_NONBLOCK;  // Another process's lease gives EWOULDBLOCK.
  }
  const std::string path = get_descriptor_path(descriptor_);
  // At the first open for writing, a union file system makes a copy, which may have another number.
  const bool may_copy = mount_kind_ == MountKind::kFuse && (flags & O_ACCMODE) != O_RDONLY &&
                        !was_opened_for_writing_.exchange(true) && check_identity();
  FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC)));
  if (!file) return make_system_error("open");
  if (may_copy) expected_number_ = fetch_inode_number(file.get()).value_or(status_.st_ino);
  return file;
}

Status Inode::set_permissions(mode_t permissions) const {
  return chmod(get_descriptor_path(descriptor_).c_str(), permissions) == 0 ? Status()
                                                                           : make_system_error("chmod");
}

Result<FileReader> FileReader::open_inode(const Inode& inode, Blocking blocking) {
  Result<FileDescriptor> file = inode.open_file(O_RDONLY, blocking);
  if (!file) return forward_error(file);
  struct stat status {};
  if (fstat(file->get(), &status) != 0) return make_system_error("fstat");
  return FileReader(std::move(*file), status.st_size, blocking);
}

FileReader::FileReader(FileDescriptor file, uint64_t size, Blocking blocking)
    : file_(std::move(file)), size_(size), blocking_(blocking) {}

Result<std::string> FileReader::read_bytes(uint64_t offset, uint64_t length) {
  const uint64_t expected_length = std::min(length, size_ - std::min(size_, offset));
  if (loaded_content_) return loaded_content_->substr(std::min(size_, offset), expected_length);
  if (blocking_ == Blocking::kForbidden) return read_cached_bytes(offset, expected_length);
  // The size is only a hint: a file of procfs or sysfs does not report its own.
  std::string content(std::min(length, expected_length + kPageBytes), '\0');
  size_t size = 0;
  while (size < length) {
    if (size == content.size()) content.resize(std::min(length, 2 * size));
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file_.get(), &content[size], content.size() - size, offset + size));
    if (count < 0) return make_system_error("read");
    if (count == 0) break;
    size += count;
  }
  content.resize(size);
  return content;
}

Status FileReader::load_content() {
  Result<std::string> content = read_bytes(0, kMaxReadBytes);
  if (!content) return forward_error(content);
  if (content->size() == kMaxReadBytes)
    return make_error(EFBIG, "the file reports no size and has at least {} bytes", kMaxReadBytes);
  size_ = content->size();
  loaded_content_ = std::move(*content);
  return {};
}

Result<uint64_t> FileReader::find_line_start(uint64_t end, uint64_t newline_count, uint64_t min_offset) {
  constexpr uint64_t kBlockBytes = 8192;
  while (end > min_offset) {
    const uint64_t begin = end - std::min(end - min_offset, kBlockBytes);
    const Result<std::string> block = read_bytes(begin, end - begin);
    if (!block) return forward_error(block);
    for (size_t index = block->size(); index > 0; --index) {
      if ((*block)[index - 1] == '\n' && newline_count-- <= 1) return begin + index;
    }
    end = begin;
  }
  return min_offset;
}

Result<std::string> FileReader::read_cached_bytes(uint64_t offset, uint64_t length) {
  if (length == 0) return std::string();
  cached_byte_count_ += length;
  if (cached_byte_count_ > kMaxNonBlockingReadBytes) return make_would_block_error();
  std::string content(length, '\0');
  const iovec buffer{content.data(), length};
  ssize_t count = preadv2(file_.get(), &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  if (count < 0 && is_on_tmpfs(file_.get()))
    count = preadv(file_.get(), &buffer, 1, static_cast<off_t>(offset));
  if (count != std::ssize(content)) return make_would_block_error();
  return content;
}

Result<bool> has_bytes(const Inode& inode, std::string_view data, uint64_t offset) {
  Result<FileReader> reader = FileReader::open_inode(inode, Blocking::kAllowed);
  if (!reader) return reader.error().code == EACCES ? Result<bool>(false) : forward_error(reader);
  return reader->read_bytes(offset, data.size()).map([&](const std::string& bytes) { return bytes == data; });
}

Result<struct stat> fetch_status(int descriptor) {
  struct statx fields {};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE | STATX_MTIME, &fields) != 0)
    return make_system_error("statx");
  struct stat status {};
  status.st_size = static_cast<off_t>(fields.stx_size);
  status.st_mtim = {fields.stx_mtime.tv_sec, fields.stx_mtime.tv_nsec};
  return status;
}

// Linux allocates the lowest free number, so the reserve is the highest ones.
Status check_descriptor_reserve(const FileDescriptor& descriptor, std::string_view name) {
  const int limit = getdtablesize();
  if (descriptor.get() < limit - std::min(limit / 4, kMaxReservedDescriptorCount)) return {};
  return make_error(EMFILE,
                    "{}: open files use their share of the node server's {} descriptors; close files, or "
                    "raise `ulimit -Hn`",
                    name, limit);
}

void run_detached(const std::function<void()>& cleanup) {
  try {
    std::thread(cleanup).detach();
  } catch (const std::system_error&) {
    cleanup();  // At the thread limit, a pause is better than a leak.
  }
}

}  // namespace tgfs
