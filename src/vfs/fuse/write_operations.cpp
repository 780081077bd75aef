// Writes, truncations and flushes of files.
#include "vfs/fuse/write_operations.h"

#include <unistd.h>

#include "vfs/fuse/cache_guard.h"
#include "vfs/fuse/reopen.h"
#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

Callback<void> make_status_callback(fuse_req_t request) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request] { fuse_reply_err(request, 0); });
}

std::string_view get_file_name(const FileHandle& handle) {
  return std::string_view(handle.inode->path).substr(handle.inode->path.rfind('/') + 1);
}

// Whether `data` is what an open file that may be a member of the group `handle` has just returned. Only that
// member's node would see the repetition, and the append to the others would change the inputs of
// `cat MEMBER... >> GROUP`. With `thread`, considers only the reads of that thread.
bool repeats_member(const MountState& state, const FileHandle& handle, std::string_view data,
                    std::optional<pid_t> thread = std::nullopt) {
  // The kernel may have split the read, of which a handle has the last part.
  const size_t hash =
      hash_transfer(data.substr((data.size() - 1) / state.max_read_bytes * state.max_read_bytes));
  const std::string_view name = get_file_name(handle);
  return std::ranges::any_of(state.files, [&](const auto& entry) {
    const FileHandle& reader = entry.second;
    return reader.read_hash == hash && (!thread || reader.read_thread == thread) &&
           (name.starts_with('@') || get_file_name(reader) == name);
  });
}

// A node cannot tell whether a split call has ended, but another call of its thread proves that. Returns the
// other descriptors that have staged such a call for a file of the same name.
std::vector<FilePointer> take_ended_appends(MountState& state, const FileHandle& handle, pid_t thread) {
  std::vector<FilePointer> files;
  for (auto& [key, other] : state.files) {
    if (other.file == handle.file || other.split_write_thread != thread ||
        get_file_name(other) != get_file_name(handle))
      continue;
    other.split_write_thread.reset();
    if (other.file->get_traits().has_finished_appends) files.push_back(other.file);
  }
  return files;
}

// A failure of a commit belongs to its own descriptor.
void commit_appends(const std::vector<FilePointer>& files, const std::function<void()>& on_done) {
  const auto remaining_count = std::make_shared<size_t>(files.size() + 1);
  const Callback<void> end_commit = [remaining_count, on_done](const Status& /*status*/) {
    if (--*remaining_count == 0) on_done();
  };
  for (const FilePointer& file : files) change_file(*file, {.kind = ChangeKind::kCommitAppends}, end_commit);
  end_commit({});
}

void write_file(fuse_req_t request, fuse_ino_t /*id*/, const char* data, size_t size, off_t offset,
                fuse_file_info* info) {
  MountState& state = get_state(request);
  FileHandle& handle = state.files.at(info->fh);
  handle.window.reset();
  const auto reply = make_callback<void>(request, OnInterrupt::kContinue,
                                         [request, size] { fuse_reply_write(request, size); });
  client_protocol::ChangeRequest change{.offset = static_cast<uint64_t>(offset),
                                        .flags = info->flags | (offset > kEndMarkerOffset ? O_APPEND : 0),
                                        // The limit counts the pages that the caller's buffer touches.
                                        .may_continue = size + getpagesize() > state.max_write_bytes,
                                        .data = {data, size}};
  mark_end_of_file(state, handle);
  const pid_t thread = fuse_req_ctx(request)->pid;
  const bool is_copied =
      thread != 0 && (change.flags & O_APPEND) != 0 && repeats_member(state, handle, change.data, thread);
  if (is_copied) change.flags |= kCopiedDataFlag;
  handle.split_write_thread =
      (change.may_continue || is_copied) && thread != 0 ? std::optional(thread) : std::nullopt;
  // The nodes stage it as they do a part of a split call.
  if (handle.file->get_traits().is_group_writer && (change.flags & O_APPEND) != 0)
    change.may_continue |= repeats_member(state, handle, change.data);
  const std::vector<FilePointer> files = handle.file->get_traits().has_mount_writer
                                             ? take_ended_appends(state, handle, thread)
                                             : std::vector<FilePointer>();
  if (files.empty()) return change_file(*handle.file, change, reply);
  const Bytes copy = make_bytes(std::string(change.data));
  change.data = copy.view;
  commit_appends(files, [file = handle.file, change, copy, reply] { change_file(*file, change, reply); });
}

void flush_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  const FileHandle& handle = get_state(request).files.at(info->fh);
  if (const auto failure = handle.file->get_read_failure(); failure && !handle.has_reported_failure)
    return reply_status(request, tl::unexpected(*failure));
  if (!handle.file->get_traits().has_mount_writer) return reply_status(request, {});
  change_file(*handle.file, {.kind = ChangeKind::kFlush}, make_status_callback(request));
}

void sync_file(fuse_req_t request, fuse_ino_t /*id*/, int /*is_data_only*/, fuse_file_info* info) {
  RemoteFile& file = *get_state(request).files.at(info->fh).file;
  change_file(file, {.kind = ChangeKind::kSync}, make_status_callback(request));
}

// After EOPNOTSUPP, glibc's posix_fallocate would write a byte into each block that seems to be beyond the
// end.
void allocate_range(fuse_req_t request, fuse_ino_t /*id*/, int mode, off_t offset, off_t size,
                    fuse_file_info* info) {
  RemoteFile& file = *get_state(request).files.at(info->fh).file;
  if (mode != 0 || !file.get_traits().has_mount_writer)
    return reply_status(request, make_error(mode != 0 ? EOPNOTSUPP : ENODEV, ""));
  change_file(file,
              {.kind = ChangeKind::kAllocate,
               .offset = static_cast<uint64_t>(offset),
               .size = static_cast<uint64_t>(size)},
              make_status_callback(request));
}

const FileHandle* find_writable_handle(const MountState& state, const InodePointer& inode) {
  for (const auto& [key, handle] : state.files) {
    if (handle.inode == inode && is_opened_for_writing(handle.flags)) return &handle;
  }
  return nullptr;
}

// Calls `on_file` with the open file of `inode`, or else opens it for writing, with `flags`.
void use_writable_file(fuse_req_t request, const InodePointer& inode, int flags,
                       const std::function<void(const FilePointer&)>& on_file) {
  MountState& state = get_state(request);
  if (const FileHandle* handle = find_writable_handle(state, inode))
    return on_file(FilePointer(handle->file));
  state.file_system.open_file(
      inode->path, O_WRONLY | flags, {.pid = fuse_req_ctx(request)->pid},
      check_reopen(state, inode, make_callback<FilePointer>(request, OnInterrupt::kContinue, on_file)));
}

bool needs_end_marker(const FileHandle& handle) {
  return handle.file->get_traits().has_mount_writer && (handle.flags & O_APPEND) == 0;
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

// A descriptor for writing changes the files that it has pinned. Its mode comes from another file, as in `cp
// -p`. Any other mode may derive from the one that the group has shown, as in `chmod +x`.
void set_permissions(fuse_req_t request, const InodePointer& inode, uint32_t permissions) {
  MountState& state = get_state(request);
  const Callback<void> reply = [inode, permissions,
                                send_reply = make_attributes_callback(request, inode)](const Status& status) {
    if (status) inode->status.permissions = permissions;
    send_reply(status);
  };
  const FileHandle* handle = find_writable_handle(state, inode);
  if (handle != nullptr && handle->file->get_traits().has_mount_writer)
    return change_file(*handle->file, {.kind = ChangeKind::kSetPermissions, .permissions = permissions},
                       reply);
  const NameChange change{
      .action = NameAction::kSetPermissions,
      .permissions = permissions,
      .expected_permissions = has_selector(inode->path) ? inode->status.permissions : std::nullopt,
      .expected_inode_number = inode->open_count > 0 ? find_inode_number(*inode) : std::nullopt};
  state.file_system.change_name(inode->path, change, fuse_req_ctx(request)->pid, reply);
}

// Supports the mode, the size and the modification time, and ignores the access time. The owner is always the
// mount's user.
void set_attributes(fuse_req_t request, const InodePointer& inode, struct stat* attributes, int fields,
                    fuse_file_info* info) {
  MountState& state = get_state(request);
  if (((fields & FUSE_SET_ATTR_UID) != 0 && attributes->st_uid != getuid()) ||
      ((fields & FUSE_SET_ATTR_GID) != 0 && attributes->st_gid != getgid()))
    return reply_status(request, make_error(EPERM, ""));
  // The kernel adds the mode to a truncation or chown only to clear the set-user-ID bit.
  if ((fields & FUSE_SET_ATTR_MODE) != 0 &&
      (fields & (FUSE_SET_ATTR_SIZE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) == 0)
    return set_permissions(request, inode, attributes->st_mode & ALLPERMS);
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    const auto truncate = [request, inode,
                           size = static_cast<uint64_t>(attributes->st_size)](const FilePointer& file) {
      change_file(*file, {.kind = ChangeKind::kTruncate, .size = size},
                  make_attributes_callback(request, inode, size));
    };
    return info != nullptr ? truncate(state.files.at(info->fh).file)
                           : use_writable_file(request, inode, 0, truncate);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) == 0 || inode->status.attributes.type != FileType::kFile ||
      inode->is_predicted)
    return reply_attributes(request, *inode);
  const timespec time =
      (fields & FUSE_SET_ATTR_MTIME_NOW) != 0 ? timespec{0, UTIME_NOW} : attributes->st_mtim;
  // `touch` succeeds if this does, although its open of a group has failed.
  use_writable_file(request, inode, is_generated_file(inode->status) ? O_CREAT : 0,
                    [request, inode, time](const FilePointer& file) {
                      change_file(
                          *file,
                          {.kind = ChangeKind::kSetTime, .seconds = time.tv_sec, .nanoseconds = time.tv_nsec},
                          make_attributes_callback(request, inode));
                    });
}

}  // namespace

void mark_end_of_file(MountState& state, const FileHandle& handle) {
  if (!needs_end_marker(handle) || std::exchange(handle.inode->has_end_marker, true)) return;
  raise_nominal_size(state, *handle.inode);
}

bool reply_writer_size(fuse_req_t request, const FileHandle& handle, bool is_seek) {
  if (!handle.file->get_traits().has_mount_writer) return false;
  const client_protocol::ChangeRequest query{.kind = ChangeKind::kQuerySize, .is_seek = is_seek};
  if (!handle.file->get_traits().is_group_writer) {
    change_file(*handle.file, query, [](const Status& /*status*/) {});
    return false;
  }
  const auto reply = [request, inode = handle.inode, is_seek](uint64_t size) {
    if (is_seek) end_guard(*inode);
    is_seek ? reply_seek_attributes(request, *inode, size) : reply_attributes(request, *inode, size);
  };
  handle.file->apply_change(query, make_callback<uint64_t>(request, OnInterrupt::kContinue, reply));
  return true;
}

void reply_path_attributes(fuse_req_t request, const InodePointer& inode) {
  if (!is_generated_file(inode->status) || !inode->status.attributes.is_writable || inode->is_predicted)
    return reply_attributes(request, *inode);
  const auto reply = make_callback<std::optional<GroupSummary>>(
      request, OnInterrupt::kFail, [request, inode](std::optional<GroupSummary> summary) {
        struct stat attributes = make_stat(*inode);
        if (summary) {
          const std::chrono::nanoseconds time(summary->earliest_nanoseconds);
          const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
          attributes.st_mtim = {seconds.count(), (time - seconds).count()};
          // `tar --remove-files` and `find -empty -delete` unlink a file of size 0 without a read.
          attributes.st_size = summary->may_have_content && summary->may_be_unlinked ? 1 : 0;
        }
        keep_nominal_size(get_state(request), *inode);
        fuse_reply_attr(request, &attributes, 0);
      });
  // This open creates nothing, and makes each missing file a member. It has the shortest timeout of an open.
  get_state(request).file_system.open_file(
      inode->path, O_WRONLY | O_CREAT, {.lookup_duration = kMaxTimeout},
      [reply](const Result<FilePointer>& file) {
        if (!file) return reply(std::optional(GroupSummary()));
        (*file)->start_query(
            client_protocol::EarliestTimeRequest{}, [reply](const Result<GroupSummary>& summary) {
              const bool is_generated = !summary && summary.error().code == ENODATA;
              reply(is_generated ? std::nullopt : std::optional(summary.value_or(GroupSummary())));
            });
      });
}

void add_write_operations(fuse_lowlevel_ops& operations) {
  operations.write = write_file;
  operations.flush = flush_file;
  operations.fsync = sync_file;
  operations.fallocate = allocate_range;
  operations.setattr = pass_inode<set_attributes>;
}

}  // namespace tgfs::fuse
