// Open files. All I/O is direct: the page cache would repeat old results and merge writes.
#include <climits>

#include "base/common/file_version.h"
#include "vfs/fuse/caller_files.h"
#include "vfs/fuse/reopen.h"
#include "vfs/fuse/request.h"
#include "vfs/fuse/split_write.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/scoped_group.h"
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
  state.files[info.fh] = {.file = std::move(file), .inode = inode, .thread = thread, .flags = flags};
  return info;
}

void remove_file(MountState& state, uint64_t handle) {
  state.page_cache->remove_file(handle);
  const auto entry = state.files.extract(handle);
  --entry.mapped().inode->open_count;
  if (--state.file_counts.at(entry.mapped().thread) == 0) state.file_counts.erase(entry.mapped().thread);
}

// `inode` is null for a file that the lookup did not find.
void open_path(fuse_req_t request, const std::string& path, const InodePointer& inode,
               const OpenSettings& settings, Duration lookup_duration,
               std::function<void(OpenFilePointer)> reply) {
  MountState& state = get_state(request);
  const int flags = settings.flags;
  const pid_t thread = fuse_req_ctx(request)->pid;
  const OpenCaller caller{
      .lookup_duration = lookup_duration,
      .pid = thread,
      .open_file_count = state.file_counts.contains(thread) ? state.file_counts.at(thread) : 0,
      .will_apply_open_flags = true};
  const auto apply_flags = [request, settings, reply = std::move(reply)](const OpenFilePointer& file) {
    file->apply_open_flags(
        settings, make_callback<void>(request, OnInterrupt::kContinue, [reply, file] { reply(file); }));
  };
  // Only a descriptor for writing creates a file, as `flock` expects of O_RDONLY | O_CREAT. The kernel
  // enforces the caller's access mode.
  const int access_flag = (flags & O_CREAT) != 0 && !is_opened_for_writing(flags) ? O_RDWR : 0;
  state.file_system.open_file(
      path, (flags & ~O_EXCL) | access_flag,
      check_reopen(state, inode, flags, lookup_duration,
                   make_callback<OpenFilePointer>(request, OnInterrupt::kFail, apply_flags)),
      caller);
}

void start_open(fuse_req_t request, const std::string& path, const InodePointer& inode, int flags,
                uint32_t permissions, std::function<void(OpenFilePointer)> reply) {
  MountState& state = get_state(request);
  state.listed_lookup = {};
  const Duration lookup_duration =
      state.walk_timer.take_duration(fuse_req_ctx(request)->pid, path, Clock::now());
  if (!is_opened_for_writing(flags) || state.file_system.predict_attributes(path))
    return open_path(request, path, inode, {flags, permissions}, lookup_duration, std::move(reply));
  // cp omits O_CREAT because its stat has found one member.
  const bool has_found_group = std::ranges::count(state.found_groups, std::pair(fuse_req_ctx(request)->pid,
                                                                                get_serial_number(path))) > 0;
  inspect_open(request, path, flags, [=, reply = std::move(reply), start = Clock::now()](CallerOpen caller) {
    // The kernel drops O_CREAT if the lookup found the file, though other members of a group may lack it.
    const bool should_create =
        caller.has_creation_flag == true ||
        ((flags & (O_TRUNC | O_APPEND)) != 0 && (!caller.has_creation_flag || has_found_group));
    open_path(request, path, inode,
              {flags | (should_create ? O_CREAT : 0), permissions, std::move(caller.source_files)},
              lookup_duration + (Clock::now() - start), reply);
  });
}

void open_file(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  const int flags = info->flags;
  const auto reply = [&state, request, inode, flags](OpenFilePointer file) {
    const fuse_file_info opened = add_file(request, inode, flags, std::move(file));
    // A file of procfs has content although its size is 0.
    if (state.may_splice_from_cache && inode->status.version && has_unknown_size(*inode->status.version) &&
        !is_opened_for_writing(flags) && inode->open_count == 1) {
      inode->has_nominal_size = true;
      extend_cached_size(state.session, inode->id, kGeneratedInodeSize, '\0');
    }
    if (const std::optional<FileVersion>& version = inode->status.version;
        version && version->size == 0 && !has_unknown_size(*version) && !is_opened_for_writing(flags))
      state.page_cache->add_empty_file(state.session, opened.fh, inode, state.files.at(opened.fh).file);
    // The kernel has cached the size of the lookup, which a write since then has changed.
    if (inode->status.size) fuse_lowlevel_notify_inval_inode(state.session, inode->id, -1, 0);
    if (fuse_reply_open(request, &opened) != 0) remove_file(state, opened.fh);
  };
  start_open(request, inode->path, inode, flags, kDefaultPermissions, reply);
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
  start_open(request, path, nullptr, flags, (mode & ACCESSPERMS) | S_IWUSR, reply);
}

// A read that is not a pread moves the file position, at which the kernel sends the next write.
void reply_writer_read(fuse_req_t request, uint64_t key, uint64_t offset, const ChunkedContent& content,
                       bool is_report) {
  MountState& state = get_state(request);
  inspect_transfer(request, state.files.at(key).inode->path, offset, /*needs_position=*/true,
                   [=, &state](const CallerTransfer& transfer) {
                     WritePosition& position = state.files.at(key).write_position;
                     if (transfer.kind == TransferKind::kSequential) {
                       is_report ? position.record_report_read(offset, content)
                                 : position.record_write(offset + content.size(), kAmbiguousOffset);
                     }
                     state.read_replies.send_reply(request, content);
                   });
}

void read_file(fuse_req_t request, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* info) {
  MountState& state = get_state(request);
  // Only a read into the page cache, for sendfile or mmap, has no lock owner. It needs the file's size.
  if (const Inode& inode = *state.files.at(info->fh).inode;
      info->lock_owner == 0 && (is_generated_file(inode.status) || inode.has_nominal_size ||
                                state.files.at(info->fh).file->has_group_size())) {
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
  if (info->lock_owner != 0) state.page_cache->record_direct_read(info->fh);
  std::shared_ptr<const void> cache_read;
  if (info->lock_owner == 0)
    cache_read = state.page_cache->begin_read(state.session, info->fh, state.files.at(info->fh).inode, file);
  const auto reply = [&state, request, offset, key = info->fh, is_report,
                      cache_read](const ChunkedContent& content) {
    FileHandle& handle = state.files.at(key);
    handle.is_content_lost = false;
    handle.has_unread_report = false;
    // Partial content ends with its cause instead of an end of file.
    const std::optional<Error> failure = handle.file->get_read_failure();
    handle.has_reported_failure = failure && content.size() == 0;
    if (failure && handle.has_reported_failure) return reply_status(request, tl::unexpected(*failure));
    const bool uses_offsets = handle.file->has_group_size() ||
                              (is_report && !state.file_system.predict_attributes(handle.inode->path));
    if (uses_offsets && content.size() > 0)
      return reply_writer_read(request, key, offset, content, is_report);
    state.read_replies.send_reply(request, content);
  };
  file->read(offset, size, make_callback<ChunkedContent>(request, OnInterrupt::kFail, reply));
}

// Writes `data`, which the kernel has at `position`, at the offset `start` of the members.
void send_write(fuse_req_t request, uint64_t key, const Bytes& data, uint64_t position, uint64_t start,
                const SystemCall& call, bool moves_position = true) {
  MountState& state = get_state(request);
  state.files.at(key).partial_size.reset();
  write_whole_call(
      request, key, data, position, start, call,
      [weak_state = state.weak_from_this(), request, size = data.view.size(), position, start, moves_position,
       key](const Status& status) {
        if (weak_state.expired()) return;
        FileHandle& written = get_state(request).files.at(key);
        if (status) {
          const uint64_t call_size = size + written.split_write.written_size;
          if ((written.flags & O_APPEND) != 0 &&
              written.write_position.find_distance_from_end(position) == uint64_t{0})
            written.write_position.record_append(position, call_size);
          // The file position lags until the last part, and stays so if a signal kills the
          // caller first.
          if (moves_position) written.write_position.record_write(position + size, start + call_size);
          written.split_write.write_end = moves_position ? std::optional(start + call_size) : std::nullopt;
          fuse_reply_write(request, size);
          return;
        }
        // Some members may have the data, and the next write may repeat it or follow it.
        written.has_unread_report = written.file->has_pending_report() && !written.file->is_complete();
        if (moves_position && written.has_unread_report)
          written.write_position.record_write(position, kAmbiguousOffset);
        reply_status(request, status);
      });
}

// Calls `on_done` unless a member is larger than `max_size`, which the caller may have derived from
// FileHandle::partial_size.
void check_partial_size(fuse_req_t request, uint64_t key, uint64_t max_size,
                        const std::function<void()>& on_done) {
  MountState& state = get_state(request);
  const Callback<void> finish =
      make_callback<void>(request, OnInterrupt::kContinue, [&state, key, on_done, start_time = Clock::now()] {
        state.files.at(key).partial_size.reset();
        const ScopedGroup& group = *state.files.at(key).file->find_group();
        group.get_service().set_write_wait(group.get_handle(), Clock::now() - start_time);
        on_done();
      });
  state.files.at(key).file->read_group_size([max_size, finish](const Result<GroupSize>& group) {
    finish(group && group->size > max_size ? make_error(ESPIPE, "fstat missed a larger member") : Status());
  });
}

// A request that waits needs a copy of its data, because libfuse reuses the buffer.
Result<Bytes> copy_request_data(MountState& state, std::string_view data) {
  return reserve_memory(state.file_system.get_budget(), data.size()).map([&](SharedReservation memory) {
    return attach_reservation(make_bytes(std::string(data)), std::move(memory));
  });
}

void apply_write(fuse_req_t request, const char* data, size_t size, off_t offset,
                 const fuse_file_info* info) {
  MountState& state = get_state(request);
  state.listed_lookup = {};
  FileHandle& handle = state.files.at(info->fh);
  const std::string& path = handle.inode->path;
  const uint64_t position = offset;
  const bool is_append = (info->flags & O_APPEND) != 0;
  const uint64_t start = is_append ? position : handle.write_position.translate_offset(position);
  ByteRange& range = handle.written_range;
  const uint64_t max_lag = position == range.offset + range.length ? range.length : 0;
  range = {position - max_lag, max_lag + size};
  handle.file->set_write_flags(info->flags);
  if (is_append && handle.file->has_group_size()) handle.write_position.record_append(position, size);
  if (is_append && (handle.file->has_group_size() || handle.inode->status.size))
    handle.write_position.record_append_range(position, size, handle.file->has_group_size());
  if (const uint64_t written_size = take_written_size(request, *info, position, size)) {
    if (const auto end = handle.split_write.write_end)
      handle.write_position.record_write(position + written_size, *end);
    fuse_reply_write(request, written_size);
    return;
  }
  // A file whose attributes the layout implies ignores offsets.
  // At the limit of threads, each inspection would last its whole timeout.
  if (state.file_system.predict_attributes(path) || (start == position && !state.jobs.reserve_thread()))
    return send_write(request, info->fh, {.view = {data, size}}, position, start, {});
  const Result<Bytes> bytes = copy_request_data(state, {data, size});
  if (!bytes) return reply_status(request, forward_error(bytes));
  // RWF_APPEND arrives as a write at the kernel's cached size, as a sequential write does.
  inspect_transfer(
      request, path, position,
      /*needs_position=*/!is_append && (start != position || handle.write_position.has_translation()),
      [&state, request, key = info->fh, flags = info->flags, copy = *bytes, position,
       start](const CallerTransfer& transfer) {
        const auto& [kind, call] = transfer;
        if ((flags & O_APPEND) != 0) return send_write(request, key, copy, position, start, call);
        FileHandle& inspected = state.files.at(key);
        // xz replaces O_APPEND with a seek to the end, which is another offset in each member.
        const std::optional<uint64_t> distance = inspected.write_position.find_distance_from_end(position);
        if (distance && (inspected.flags & O_APPEND) != 0 && kind == TransferKind::kSequential) {
          if (*distance > 0)
            return reply_status(request, make_error(ESPIPE, "the members have no common size"));
          inspected.file->set_write_flags(flags | O_APPEND);
          return send_write(request, key, copy, position, position, call, /*moves_position=*/false);
        }
        if (kind == TransferKind::kAppend) {
          inspected.file->set_write_flags(flags | O_APPEND);
          // The kernel's size of a group is nominal, so the new file position is no offset in the members.
          if (inspected.file->has_group_size()) {
            return send_write(request, key, copy, position, kAmbiguousOffset, call,
                              /*moves_position=*/call.arguments[3] == UINT64_MAX);
          }
        }
        // A sequential write at an assumed size is ambiguous, unless that is 0, the position after the open.
        const bool is_positioned = kind == TransferKind::kPositioned;
        if (is_positioned && inspected.write_position.is_hole_start(position) &&
            !inspected.split_write.may_continue)
          return reply_status(request, make_error(ESPIPE, "the members have no common size"));
        if (inspected.partial_size == position && (is_positioned || start == 0)) {
          return check_partial_size(request, key, position, [=] {
            send_write(request, key, copy, position, position, transfer.call, !is_positioned);
          });
        }
        // A short count is right for a single file, as on a local disk.
        const bool needs_whole_call = kind == TransferKind::kAppend ||
                                      (inspected.file->has_group_size() &&
                                       (kind == TransferKind::kPositioned || start != kAmbiguousOffset));
        send_write(request, key, copy, position, kind == TransferKind::kSequential ? start : position,
                   needs_whole_call ? call : SystemCall(), kind != TransferKind::kPositioned);
      },
      max_lag);
}

void write_file(fuse_req_t request, fuse_ino_t /*id*/, const char* data, size_t size, off_t offset,
                fuse_file_info* info) {
  if (get_state(request).files.at(info->fh).split_write.written_size == 0)
    return apply_write(request, data, size, offset, info);
  // A part that is already written needs no data, so a full budget does not fail it.
  const auto write_copy = [request, copy = copy_request_data(get_state(request), {data, size}), size, offset,
                           file_info = *info] {
    if (!copy && get_state(request).files.at(file_info.fh).split_write.written_size == 0)
      return reply_status(request, forward_error(copy));
    apply_write(request, copy ? copy->view.data() : nullptr, size, offset, &file_info);
  };
  check_written_call(request, *info, offset,
                     make_callback<void>(request, OnInterrupt::kContinue, write_copy));
}

Callback<void> make_status_callback(fuse_req_t request) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request] { fuse_reply_err(request, 0); });
}

void flush_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  const FileHandle& handle = get_state(request).files.at(info->fh);
  if (const auto failure = handle.file->get_read_failure(); failure && !handle.has_reported_failure)
    return reply_status(request, tl::unexpected(*failure));
  const OpenFilePointer file = handle.file;
  if (!file->has_unfinished_input()) return file->flush(make_status_callback(request));
  // A child closes its duplicate, and a shell does after each redirection, while the input goes on.
  check_descriptors(request, handle.thread, handle.inode->path, handle.flags,
                    [request, file](bool may_be_open) {
                      may_be_open ? reply_status(request, {}) : file->flush(make_status_callback(request));
                    });
}

void sync_file(fuse_req_t request, fuse_ino_t /*id*/, int /*is_data_only*/, fuse_file_info* info) {
  get_state(request).files.at(info->fh).file->sync(make_status_callback(request));
}

// After EOPNOTSUPP, glibc's posix_fallocate would write a byte into each block that seems to be beyond the
// end.
void allocate_range(fuse_req_t request, fuse_ino_t /*id*/, int mode, off_t offset, off_t size,
                    fuse_file_info* info) {
  if (mode != 0) return reply_status(request, make_error(EOPNOTSUPP, ""));
  get_state(request).files.at(info->fh).file->allocate_range(offset, size, make_status_callback(request));
}

// close has returned already, so only `results/` reports a failure here.
void release_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  MountState& state = get_state(request);
  const FileHandle& handle = state.files.at(info->fh);
  const auto shares_file = [&](const auto& entry) {
    return entry.first != info->fh && entry.second.file == handle.file;
  };
  if (handle.inode->open_count == 1 || std::ranges::none_of(state.files, shares_file))
    handle.file->abandon_reads();
  handle.file->finish([](const Status&) {});
  remove_file(state, info->fh);
  fuse_reply_err(request, 0);
}

// Calls `on_file` with the open file of `inode`, or else opens it for writing.
void use_writable_file(fuse_req_t request, const InodePointer& inode,
                       const std::function<void(const OpenFilePointer&)>& on_file) {
  MountState& state = get_state(request);
  for (const auto& [key, handle] : state.files) {
    if (handle.inode == inode && is_opened_for_writing(handle.flags))
      return on_file(OpenFilePointer(handle.file));
  }
  state.file_system.open_file(
      inode->path, O_WRONLY,
      check_reopen(state, inode, O_WRONLY, {},
                   make_callback<OpenFilePointer>(request, OnInterrupt::kContinue, on_file)),
      {.pid = fuse_req_ctx(request)->pid});
}

Callback<void> make_attributes_callback(fuse_req_t request, const InodePointer& inode,
                                        std::optional<uint64_t> size = std::nullopt) {
  return make_callback<void>(request, OnInterrupt::kContinue, [request, inode, size] {
    if (size && inode->status.size) inode->status.size = size;
    reply_attributes(request, *inode);
  });
}

void truncate_open_file(fuse_req_t request, uint64_t key, uint64_t size) {
  MountState& state = get_state(request);
  const FileHandle& handle = state.files.at(key);
  if (handle.partial_size && size > 0) {
    return check_partial_size(request, key, std::max(size, *handle.partial_size),
                              [=] { truncate_open_file(request, key, size); });
  }
  const OpenFilePointer file = handle.file;
  const Callback<void> reply =
      [weak_state = state.weak_from_this(), key, size,
       reply_size = make_attributes_callback(request, handle.inode, size)](const Status& status) {
        if (const auto live_state = weak_state.lock(); live_state && status)
          live_state->files.at(key).write_position.record_truncation(size);
        reply_size(status);
      };
  const Callback<void> truncate = [file, size, reply](const Status& status) {
    status ? file->truncate(size, reply) : reply(status);
  };
  if (state.file_system.predict_attributes(handle.inode->path) || handle.write_position.is_extension(size))
    return truncate({});
  // Many programs empty their destination this way instead of with O_TRUNC.
  if (size == 0) {
    return inspect_open(request, handle.inode->path, O_CREAT | O_TRUNC,
                        [file, truncate](const CallerOpen& caller) {
                          file->check_truncation(caller.source_files, truncate);
                        });
  }
  // `truncate` opens this way, and calls fstat only to derive the new size from the result.
  const bool is_truncate_command =
      (handle.flags & (O_ACCMODE | O_NONBLOCK | O_APPEND | O_TRUNC)) == (O_WRONLY | O_NONBLOCK) &&
      handle.written_range.length == 0;
  const std::optional<uint64_t> assumed_size = is_truncate_command
                                                   ? handle.write_position.get_assumed_size()
                                                   : handle.write_position.find_assumed_size(size);
  if (!assumed_size && handle.write_position.translate_offset(size) == size) return truncate({});
  if (!assumed_size) {
    // A read of a report has moved the file position, which is no offset in the members.
    return inspect_transfer(request, handle.inode->path, size, /*needs_position=*/true,
                            [truncate](const CallerTransfer& transfer) {
                              truncate(transfer.kind == TransferKind::kPositioned
                                           ? Status()
                                           : make_error(ESPIPE, "the size is a position in a report"));
                            });
  }
  // The caller has probably derived the size from a file position, which is right only for such members.
  file->read_group_size([assumed_size, truncate](const Result<GroupSize>& group) {
    const bool is_right = group && group->is_uniform && group->size == assumed_size;
    truncate(is_right ? Status() : make_error(ESPIPE, "the members have no common size"));
  });
}

// Supports the size and the modification time, and ignores the access time.
void set_attributes(fuse_req_t request, const InodePointer& inode, struct stat* attributes, int fields,
                    fuse_file_info* info) {
  MountState& state = get_state(request);
  if ((fields & (FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0) {
    fuse_reply_err(request, EOPNOTSUPP);
    return;
  }
  state.listed_lookup = {};
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    if (info != nullptr) return truncate_open_file(request, info->fh, attributes->st_size);
    return use_writable_file(request, inode,
                             [request, inode, size = attributes->st_size](const OpenFilePointer& file) {
                               file->truncate(size, make_attributes_callback(request, inode, size));
                             });
  }
  if ((fields & FUSE_SET_ATTR_MTIME) == 0 || is_directory(inode->status) ||
      state.file_system.predict_attributes(inode->path))
    return reply_attributes(request, *inode);
  const timespec time =
      (fields & FUSE_SET_ATTR_MTIME_NOW) != 0 ? timespec{0, UTIME_NOW} : attributes->st_mtim;
  use_writable_file(request, inode, [request, inode, time](const OpenFilePointer& file) {
    file->set_modification_time(time, make_attributes_callback(request, inode));
  });
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = pass_inode<open_file>;
  operations.create = pass_inode<create_file>;
  operations.read = read_file;
  operations.write = write_file;
  operations.flush = flush_file;
  operations.fsync = sync_file;
  operations.fallocate = allocate_range;
  operations.release = release_file;
  operations.setattr = pass_inode<set_attributes>;
}

}  // namespace tgfs::fuse
