// Open files. All I/O is direct: the page cache would repeat old results and merge writes.
#include <climits>

#include "vfs/fuse/caller_files.h"
#include "vfs/fuse/request.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

fuse_file_info add_file(fuse_req_t request, const InodePointer& inode, int flags, OpenFilePointer file) {
  MountState& state = get_state(request);
  const pid_t thread = fuse_req_ctx(request)->pid;
  ++state.file_counts[thread];
  ++inode->open_count;
  fuse_file_info info{};
  info.fh = ++state.last_handle;
  info.direct_io = 1;
  // In older kernels, a close that flushes waits for a pending write of another thread.
  info.noflush = file->needs_flush(flags) ? 0 : 1;
  state.files[info.fh] = {std::move(file), inode, thread};
  return info;
}

void remove_file(MountState& state, uint64_t handle) {
  const auto entry = state.files.extract(handle);
  --entry.mapped().inode->open_count;
  if (--state.file_counts.at(entry.mapped().thread) == 0) state.file_counts.erase(entry.mapped().thread);
}

void start_open(fuse_req_t request, const std::string& path, int flags, uint32_t permissions,
                std::function<void(OpenFilePointer)> reply) {
  MountState& state = get_state(request);
  state.listed_lookup = {};
  const pid_t thread = fuse_req_ctx(request)->pid;
  const OpenCaller caller{
      .lookup_duration = state.walk_timer.take_duration(thread, path, Clock::now()),
      .open_file_count = state.file_counts.contains(thread) ? state.file_counts.at(thread) : 0,
      .will_apply_open_flags = true};
  const auto apply_flags = [&state, request, path, flags, permissions,
                            reply = std::move(reply)](const OpenFilePointer& file) {
    OpenSettings settings{flags, permissions};
    if ((flags & O_TRUNC) != 0 && !state.file_system.predict_attributes(path))
      settings.source_files = find_source_files(request, path);
    file->apply_open_flags(
        settings, make_callback<void>(request, OnInterrupt::kContinue, [reply, file] { reply(file); }));
  };
  // Only a descriptor for writing creates a file, as `flock` expects of O_RDONLY | O_CREAT. The kernel
  // enforces the caller's access mode.
  const int access_flag = (flags & O_CREAT) != 0 && !is_opened_for_writing(flags) ? O_RDWR : 0;
  state.file_system.open_file(path, (flags & ~O_EXCL) | access_flag,
                              make_callback<OpenFilePointer>(request, OnInterrupt::kFail, apply_flags),
                              caller);
}

void open_file(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  // The kernel drops O_CREAT if the lookup found the file, though other members of a group may lack it.
  const int flags = info->flags | ((info->flags & (O_TRUNC | O_APPEND)) != 0 ? O_CREAT : 0);
  const auto reply = [&state, request, inode, flags](OpenFilePointer file) {
    const fuse_file_info opened = add_file(request, inode, flags, std::move(file));
    if (fuse_reply_open(request, &opened) != 0) remove_file(state, opened.fh);
  };
  start_open(request, inode->path, flags, kDefaultPermissions, reply);
}

void create_file(fuse_req_t request, const InodePointer& parent, const char* name, mode_t mode,
                 fuse_file_info* info) {
  MountState& state = get_state(request);
  const std::string path = parent->get_child_path(name);
  const int flags = info->flags;
  const auto reply = [&state, request, parent, path, flags](OpenFilePointer file) {
    const fuse_entry_param entry = add_entry(state, parent, path, {{FileType::kFile, true}, 0});
    const fuse_file_info opened =
        add_file(request, state.inodes.get_inode(entry.ino), flags, std::move(file));
    if (fuse_reply_create(request, &entry, &opened) == 0) return;
    remove_file(state, opened.fh);
    state.inodes.forget_lookups(entry.ino, 1);
  };
  // The kernel has applied the caller's umask. A node server opens the file again for each write.
  start_open(request, path, flags, (mode & ACCESSPERMS) | S_IWUSR, reply);
}

void read_file(fuse_req_t request, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* info) {
  MountState& state = get_state(request);
  // Only a read into the page cache, for sendfile or mmap, has no lock owner. It needs the file's size.
  if (info->lock_owner == 0 && is_generated_file(state.files.at(info->fh).inode->status)) {
    fuse_reply_err(request, EINVAL);
    return;
  }
  const OpenFilePointer file = state.files.at(info->fh).file;
  const bool is_report = file->has_pending_report();
  if (FileHandle& handle = state.files.at(info->fh); !is_report && is_generated_file(handle.inode->status)) {
    // An interrupted read still replaces the content, whose start the caller has then never seen.
    if (offset != 0 && handle.is_content_lost) return reply_status(request, make_lost_content_error(offset));
    handle.is_content_lost = offset == 0;
  }
  const auto reply = [&state, request, offset, key = info->fh, is_report](const ChunkedContent& content) {
    FileHandle& handle = state.files.at(key);
    handle.is_content_lost = false;
    // Partial content ends with its cause instead of an end of file.
    const std::optional<Error> failure = handle.file->get_read_failure();
    handle.has_reported_failure = failure && content.size() == 0;
    if (failure && handle.has_reported_failure) return reply_status(request, tl::unexpected(*failure));
    if (is_report) handle.write_position.record_report_read(offset, content);
    state.read_replies.send_reply(request, content);
  };
  file->read(offset, size, make_callback<ChunkedContent>(request, OnInterrupt::kFail, reply));
}

void write_file(fuse_req_t request, fuse_ino_t /*id*/, const char* data, size_t size, off_t offset,
                fuse_file_info* info) {
  MountState& state = get_state(request);
  state.listed_lookup = {};
  const FileHandle& handle = state.files.at(info->fh);
  const OpenFilePointer file = handle.file;
  const std::string& path = handle.inode->path;
  const uint64_t position = offset;
  // A file whose attributes the layout implies ignores offsets.
  const uint64_t start = handle.write_position.translate_offset(position, [&] {
    return state.file_system.predict_attributes(path) || may_have_position(request, path, position);
  });
  file->set_write_flags(info->flags);
  file->write(start, {data, size},
              [weak_state = state.weak_from_this(), request, size, position, start,
               key = info->fh](const Status& status) {
                if (weak_state.expired()) return;
                FileHandle& written = get_state(request).files.at(key);
                if (status) {
                  written.write_position.record_write(position + size, start + size);
                  fuse_reply_write(request, size);
                  return;
                }
                // Some members may have the data, and the next write may repeat it or follow it.
                if (written.file->has_pending_report() && !written.file->is_complete())
                  written.write_position.record_write(position, kAmbiguousOffset);
                reply_status(request, status);
              });
}

Callback<void> make_status_callback(fuse_req_t request) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request] { fuse_reply_err(request, 0); });
}

void flush_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  const FileHandle& handle = get_state(request).files.at(info->fh);
  if (const auto failure = handle.file->get_read_failure(); failure && !handle.has_reported_failure)
    return reply_status(request, tl::unexpected(*failure));
  // A child closes its duplicate, and a shell does after each redirection, while the input goes on.
  if (handle.file->has_unfinished_input() &&
      (has_descriptor(fuse_req_ctx(request)->pid, handle.inode->path) ||
       has_descriptor(handle.thread, handle.inode->path)))
    return reply_status(request, {});
  handle.file->flush(make_status_callback(request));
}

void sync_file(fuse_req_t request, fuse_ino_t /*id*/, int /*is_data_only*/, fuse_file_info* info) {
  get_state(request).files.at(info->fh).file->sync(make_status_callback(request));
}

// close has returned already, so only `results/` reports a failure here.
void release_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  MountState& state = get_state(request);
  state.files.at(info->fh).file->abandon_reads();
  state.files.at(info->fh).file->finish([](const Status&) {});
  remove_file(state, info->fh);
  fuse_reply_err(request, 0);
}

// Supports the size, and ignores times.
void set_attributes(fuse_req_t request, const InodePointer& inode, struct stat* attributes, int fields,
                    fuse_file_info* info) {
  MountState& state = get_state(request);
  const bool has_size = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if ((fields & (FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0) {
    fuse_reply_err(request, EOPNOTSUPP);
    return;
  }
  if (!has_size) return reply_attributes(request, *inode);
  const auto truncate = [request, inode, size = attributes->st_size](const OpenFilePointer& file) {
    file->truncate(size, make_callback<void>(request, OnInterrupt::kContinue,
                                             [request, inode] { reply_attributes(request, *inode); }));
  };
  if (info != nullptr) return truncate(state.files.at(info->fh).file);
  state.file_system.open_file(inode->path, O_WRONLY,
                              make_callback<OpenFilePointer>(request, OnInterrupt::kContinue, truncate));
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = pass_inode<open_file>;
  operations.create = pass_inode<create_file>;
  operations.read = read_file;
  operations.write = write_file;
  operations.flush = flush_file;
  operations.fsync = sync_file;
  operations.release = release_file;
  operations.setattr = pass_inode<set_attributes>;
}

}  // namespace tgfs::fuse
