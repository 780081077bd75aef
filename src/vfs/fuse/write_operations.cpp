// Writes, truncations and flushes of files.
#include "vfs/fuse/write_operations.h"

#include <unistd.h>

#include "vfs/fuse/cache_guard.h"
#include "vfs/fuse/reopen.h"
#include "vfs/namespace/mount_writer.h"

namespace tgfs::fuse {
namespace {

Callback<void> make_status_callback(fuse_req_t request) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request] { fuse_reply_err(request, 0); });
}

void write_file(fuse_req_t request, fuse_ino_t /*id*/, const char* data, size_t size, off_t offset,
                fuse_file_info* info) {
  MountState& state = get_state(request);
  const FileHandle& handle = state.files.at(info->fh);
  const OpenFilePointer file = handle.file;
  const auto reply = make_callback<void>(request, OnInterrupt::kContinue,
                                         [request, size] { fuse_reply_write(request, size); });
  MountWriter* const writer = file->find_mount_writer();
  if (writer == nullptr) return file->write(offset, {data, size}, reply);
  // The limit counts the pages that the caller's buffer touches.
  const bool may_continue = size + getpagesize() > state.max_write_bytes;
  mark_end_of_file(state, handle);
  // Keeps the order of `>> GROUP 2>> GROUP`.
  if (writer->is_group()) {
    for (const auto& [key, other] : state.files) {
      const MountWriter* const other_writer = other.file->find_mount_writer();
      if (other.file != file && other_writer != nullptr && other_writer->has_finished_appends() &&
          other.inode->path == handle.inode->path)
        writer->follow_appends(other.file);
    }
  }
  writer->write_data(offset, {data, size}, info->flags | (offset > kEndMarkerOffset ? O_APPEND : 0),
                     may_continue, reply);
}

void flush_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  const FileHandle& handle = get_state(request).files.at(info->fh);
  if (const auto failure = handle.file->get_read_failure(); failure && !handle.has_reported_failure)
    return reply_status(request, tl::unexpected(*failure));
  MountWriter* const writer = handle.file->find_mount_writer();
  writer != nullptr ? writer->flush_writes(make_status_callback(request)) : reply_status(request, {});
}

void sync_file(fuse_req_t request, fuse_ino_t /*id*/, int /*is_data_only*/, fuse_file_info* info) {
  get_state(request).files.at(info->fh).file->sync(make_status_callback(request));
}

// After EOPNOTSUPP, glibc's posix_fallocate would write a byte into each block that seems to be beyond the
// end.
void allocate_range(fuse_req_t request, fuse_ino_t /*id*/, int mode, off_t offset, off_t size,
                    fuse_file_info* info) {
  MountWriter* const writer = get_state(request).files.at(info->fh).file->find_mount_writer();
  if (mode != 0 || writer == nullptr)
    return reply_status(request, make_error(mode != 0 ? EOPNOTSUPP : ENODEV, ""));
  writer->allocate_range(offset, size, make_status_callback(request));
}

const FileHandle* find_writable_handle(const MountState& state, const InodePointer& inode) {
  for (const auto& [key, handle] : state.files) {
    if (handle.inode == inode && is_opened_for_writing(handle.flags)) return &handle;
  }
  return nullptr;
}

// Calls `on_file` with the open file of `inode`, or else opens it for writing, with `flags`.
void use_writable_file(fuse_req_t request, const InodePointer& inode, int flags,
                       const std::function<void(const OpenFilePointer&)>& on_file) {
  MountState& state = get_state(request);
  if (const FileHandle* handle = find_writable_handle(state, inode))
    return on_file(OpenFilePointer(handle->file));
  state.file_system.open_file(
      inode->path, O_WRONLY | flags,
      check_reopen(state, inode, make_callback<OpenFilePointer>(request, OnInterrupt::kContinue, on_file)),
      {.pid = fuse_req_ctx(request)->pid});
}

bool needs_end_marker(const FileHandle& handle) {
  return handle.file->find_mount_writer() != nullptr && (handle.flags & O_APPEND) == 0;
}

Callback<void> make_attributes_callback(fuse_req_t request, const InodePointer& inode,
                                        std::optional<uint64_t> size = std::nullopt) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request, inode, size] {
    if (size && inode->status.size) inode->status.size = size;
    inode->has_end_marker = false;
    // The kernel stores this size, and shows it to no caller.
    const FileHandle* handle = find_writable_handle(get_state(request), inode);
    reply_attributes(request, *inode,
                     handle != nullptr && needs_end_marker(*handle)
                         ? std::optional<uint64_t>(kEndMarkerOffset + 1)
                         : std::nullopt);
  });
}

// Supports the size and the modification time, and ignores the access time.
void set_attributes(fuse_req_t request, const InodePointer& inode, struct stat* attributes, int fields,
                    fuse_file_info* info) {
  MountState& state = get_state(request);
  if ((fields & (FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0) {
    const FileHandle* handle = find_writable_handle(state, inode);
    if (MountWriter* const writer = handle != nullptr ? handle->file->find_mount_writer() : nullptr)
      writer->record_refused_chmod();
    fuse_reply_err(request, EOPNOTSUPP);
    return;
  }
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    const auto truncate = [request, inode, size = attributes->st_size](const OpenFilePointer& file) {
      file->truncate(size, make_attributes_callback(request, inode, size));
    };
    return info != nullptr ? truncate(state.files.at(info->fh).file)
                           : use_writable_file(request, inode, 0, truncate);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) == 0 || is_directory(inode->status) ||
      state.file_system.predict_attributes(inode->path))
    return reply_attributes(request, *inode);
  const timespec time =
      (fields & FUSE_SET_ATTR_MTIME_NOW) != 0 ? timespec{0, UTIME_NOW} : attributes->st_mtim;
  // `touch` succeeds if this does, although its open of a group has failed.
  use_writable_file(request, inode, is_generated_file(inode->status) ? O_CREAT : 0,
                    [request, inode, time](const OpenFilePointer& file) {
                      file->set_modification_time(time, make_attributes_callback(request, inode));
                    });
}

}  // namespace

void mark_end_of_file(MountState& state, const FileHandle& handle) {
  if (!needs_end_marker(handle) || std::exchange(handle.inode->has_end_marker, true)) return;
  raise_nominal_size(state, *handle.inode);
}

bool reply_writer_size(fuse_req_t request, const FileHandle& handle, bool is_seek) {
  MountWriter* const writer = handle.file->find_mount_writer();
  if (writer == nullptr) return false;
  const Result<uint64_t> size = writer->query_size(is_seek);
  if (!writer->is_group()) return false;
  if (!size) {
    reply_status(request, forward_error(size));
    return true;
  }
  if (is_seek) end_guard(*handle.inode);
  is_seek ? reply_seek_attributes(request, *handle.inode, *size)
          : reply_attributes(request, *handle.inode, *size);
  return true;
}

void reply_path_attributes(fuse_req_t request, const InodePointer& inode) {
  FileSystem& file_system = get_state(request).file_system;
  if (!is_generated_file(inode->status) || !inode->status.attributes.is_writable ||
      file_system.predict_attributes(inode->path))
    return reply_attributes(request, *inode);
  const auto reply = make_callback<std::optional<uint64_t>>(
      request, OnInterrupt::kFail, [request, inode](std::optional<uint64_t> nanoseconds) {
        constexpr uint64_t kSecond = 1'000'000'000;
        struct stat attributes = make_stat(*inode);
        if (nanoseconds)
          attributes.st_mtim = {static_cast<time_t>(*nanoseconds / kSecond),
                                static_cast<long>(*nanoseconds % kSecond)};
        keep_nominal_size(get_state(request), *inode);
        fuse_reply_attr(request, &attributes, 0);
      });
  // This open creates nothing, and makes each missing file a member. It has the shortest timeout of an open.
  file_system.open_file(
      inode->path, O_WRONLY | O_CREAT,
      [reply](const Result<OpenFilePointer>& file) {
        if (!file) return reply(std::optional<uint64_t>(0));
        (*file)->read_earliest_time([reply, file](const Result<uint64_t>& time) {
          reply(time || time.error().code != ENODATA ? std::optional(time.value_or(0)) : std::nullopt);
        });
      },
      {.lookup_duration = kMaxTimeout});
}

void add_write_operations(fuse_lowlevel_ops& operations) {
  operations.write = write_file;
  operations.flush = flush_file;
  operations.fsync = sync_file;
  operations.fallocate = allocate_range;
  operations.setattr = pass_inode<set_attributes>;
}

}  // namespace tgfs::fuse
