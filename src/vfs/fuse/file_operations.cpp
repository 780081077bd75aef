// Opens and releases of files. All I/O is direct: the page cache would repeat old results and merge
// writes.
#include <climits>

#include "vfs/fuse/cache_guard.h"
#include "vfs/fuse/reopen.h"
#include "vfs/fuse/request.h"
#include "vfs/fuse/write_operations.h"
#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

fuse_file_info add_file(fuse_req_t request, const InodePointer& inode, int flags, FilePointer file) {
  MountState& state = get_state(request);
  const pid_t thread = fuse_req_ctx(request)->pid;
  ++state.file_counts[{thread, is_opened_for_writing(flags)}];
  ++inode->open_count;
  fuse_file_info info{};
  info.fh = ++state.last_handle;
  info.direct_io = 1;
  info.nonseekable = file->get_traits().is_stream ? 1 : 0;
  // In older kernels, a close that flushes waits for a pending write of another thread.
  info.noflush = file->get_traits().needs_flush ? 0 : 1;
  state.files[info.fh] = {.file = std::move(file), .inode = inode, .thread = thread, .flags = flags};
  return info;
}

void remove_file(MountState& state, uint64_t handle) {
  const auto entry = state.files.extract(handle);
  --entry.mapped().inode->open_count;
  const std::pair key(entry.mapped().thread, is_opened_for_writing(entry.mapped().flags));
  if (--state.file_counts.at(key) == 0) state.file_counts.erase(key);
}

// Read-only files do not count against an open for writing, so that they cannot prevent a `resume`.
size_t count_open_files(const MountState& state, pid_t thread, int flags) {
  const auto get_count = [&](bool is_writable) {
    const auto position = state.file_counts.find({thread, is_writable});
    return position == state.file_counts.end() ? 0 : position->second;
  };
  return get_count(true) + (is_opened_for_writing(flags) ? 0 : get_count(false));
}

// `inode` is null for a file that the lookup did not find.
void open_path(fuse_req_t request, const std::string& path, const InodePointer& inode,
               const OpenSettings& settings, Duration lookup_duration,
               std::function<void(FilePointer)> reply) {
  MountState& state = get_state(request);
  const int flags = settings.flags;
  const pid_t thread = fuse_req_ctx(request)->pid;
  if (const Status status = state.refused_updates.check_open(thread, path, flags); !status)
    return reply_status(request, status);
  const client_protocol::MountCaller caller{.pid = thread,
                                            .lookup_duration = lookup_duration,
                                            .open_file_count = count_open_files(state, thread, flags),
                                            .will_apply_open_flags = true};
  const uint64_t undo_id = is_opened_for_writing(flags) ? state.sources.take_undo_id(thread, path) : 0;
  const auto apply_flags = [request, thread, path, settings, undo_id,
                            reply = std::move(reply)](const FilePointer& file) {
    const bool is_read_only = !is_opened_for_writing(settings.flags) && (settings.flags & O_CREAT) == 0;
    if (is_read_only || file->get_traits().has_repeatable_writes) return reply(file);
    const Callback<void> finish =
        make_callback<void>(request, OnInterrupt::kContinue, [reply, file] { reply(file); });
    change_file(*file,
                {.kind = ChangeKind::kApplyOpenFlags,
                 .size = (settings.flags & O_EXCL) != 0 ? undo_id : 0,
                 .flags = settings.flags,
                 .permissions = settings.permissions},
                [=, weak_state = get_state(request).weak_from_this()](const Status& status) {
                  if (const auto live_state = weak_state.lock();
                      live_state && !status && status.error().code == ESPIPE)
                    live_state->refused_updates.record_refusal(thread, path, settings.flags);
                  finish(status);
                });
  };
  // Only a descriptor for writing creates a file, as `flock` expects of O_RDONLY | O_CREAT. The kernel
  // enforces the caller's access mode.
  const int access_flag = (flags & O_CREAT) != 0 && !is_opened_for_writing(flags) ? O_RDWR : 0;
  state.file_system.open_file(
      path, (flags & ~O_EXCL) | access_flag, caller,
      check_reopen(state, inode, make_callback<FilePointer>(request, OnInterrupt::kFail, apply_flags)));
}

void start_open(fuse_req_t request, const std::string& path, const InodePointer& inode, int flags,
                uint32_t permissions, std::function<void(FilePointer)> reply) {
  MountState& state = get_state(request);
  const Duration lookup_duration =
      state.walk_timer.take_duration(fuse_req_ctx(request)->pid, path, Clock::now());
  // The kernel drops O_CREAT if the lookup found the file, though other members of a group may lack it.
  const bool should_create = is_opened_for_writing(flags) && (flags & (O_TRUNC | O_APPEND)) != 0;
  open_path(request, path, inode, {flags | (should_create ? O_CREAT : 0), permissions}, lookup_duration,
            std::move(reply));
}

void open_file(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  const int flags = info->flags;
  const auto reply = [&state, request, inode, flags](FilePointer file) {
    fuse_file_info opened = add_file(request, inode, flags, std::move(file));
    if (!is_opened_for_writing(flags) && !inode->is_predicted && has_selector(inode->path))
      state.sources.record_merged_read(fuse_req_ctx(request)->pid, inode->path);
    if (inode->status.size) state.sources.forget_lookup(fuse_req_ctx(request)->pid);
    guard_cache(state, *inode, flags);
    inode->has_end_marker = false;
    // The kernel resets the size after O_TRUNC.
    if ((flags & O_TRUNC) == 0) mark_end_of_file(state, state.files.at(opened.fh));
    opened.keep_cache = inode->cache_access == CacheAccess::kGuarded;
    state.files.at(opened.fh).file->record_open_return();
    if (fuse_reply_open(request, &opened) != 0) remove_file(state, opened.fh);
  };
  state.sources.forget_file_retry(fuse_req_ctx(request)->pid);
  start_open(request, inode->path, inode, flags, kDefaultPermissions, reply);
}

void create_file(fuse_req_t request, const InodePointer& parent, const char* name, mode_t mode,
                 fuse_file_info* info) {
  MountState& state = get_state(request);
  const std::string path = parent->get_child_path(name);
  const int flags = info->flags;
  const auto reply = [&state, request, parent, path, flags](FilePointer file) {
    const fuse_entry_param entry = add_entry(state, parent, path, {{{FileType::kFile, true}, 0}});
    const fuse_file_info opened =
        add_file(request, state.inodes.get_inode(entry.ino), flags, std::move(file));
    if (fuse_reply_create(request, &entry, &opened) == 0) return;
    remove_file(state, opened.fh);
    state.inodes.forget_lookups(entry.ino, 1);
  };
  // The kernel has applied the caller's umask. A node server opens the file again for each write.
  start_open(request, path, nullptr, flags, (mode & ACCESSPERMS) | S_IWUSR, reply);
}

// close has returned already, so only `results/` reports a failure here.
void release_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  MountState& state = get_state(request);
  state.files.at(info->fh).file->close([](const Status& /*status*/) {});
  remove_file(state, info->fh);
  fuse_reply_err(request, 0);
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = pass_inode<open_file>;
  operations.create = pass_inode<create_file>;
  operations.release = release_file;
}

}  // namespace tgfs::fuse
