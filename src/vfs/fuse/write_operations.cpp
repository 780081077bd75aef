// Writes, truncations and flushes of files.
#include "vfs/fuse/write_operations.h"

#include "vfs/fuse/caller_files.h"
#include "vfs/fuse/reopen.h"
#include "vfs/fuse/split_write.h"
#include "vfs/namespace/scoped_group.h"
#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

// Writes `data`, which the kernel has at `position`, at the offset `start` of the members.
void send_write(fuse_req_t request, uint64_t key, const Bytes& data, uint64_t position, uint64_t start,
                const SystemCall& call, bool moves_position = true) {
  MountState& state = get_state(request);
  state.files.at(key).write.partial_size.reset();
  write_whole_call(request, key, data, position, start, call,
                   [weak_state = state.weak_from_this(), request, size = data.view.size(), position, start,
                    moves_position, key](const Status& status) {
                     if (weak_state.expired()) return;
                     FileHandle& written = get_state(request).files.at(key);
                     if (status) {
                       const uint64_t call_size = size + written.write.split_write.written_size;
                       if ((written.flags & O_APPEND) != 0 &&
                           written.write.position.find_distance_from_end(position) == uint64_t{0})
                         written.write.position.record_append(position, call_size);
                       // The file position lags until the last part, and stays so if a signal kills the
                       // caller first.
                       if (moves_position)
                         written.write.position.record_write(position + size, start + call_size);
                       written.write.split_write.write_end =
                           moves_position ? std::optional(start + call_size) : std::nullopt;
                       fuse_reply_write(request, size);
                       return;
                     }
                     // Some members may have the data, and the next write may repeat it or follow it.
                     written.write.has_unread_report =
                         written.file->has_pending_report() && !written.file->is_complete();
                     if (moves_position && written.write.has_unread_report)
                       written.write.position.record_write(position, kAmbiguousOffset);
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
        state.files.at(key).write.partial_size.reset();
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
  FileHandle& handle = state.files.at(info->fh);
  const std::string& path = handle.inode->path;
  const uint64_t position = offset;
  const bool is_append = (info->flags & O_APPEND) != 0;
  const uint64_t start = is_append ? position : handle.write.position.translate_offset(position);
  ByteRange& range = handle.write.written_range;
  const uint64_t max_lag = position == range.offset + range.length ? range.length : 0;
  range = {position - max_lag, max_lag + size};
  handle.file->set_write_flags(info->flags);
  if (is_append && handle.file->has_group_size()) handle.write.position.record_append(position, size);
  if (is_append && (handle.file->has_group_size() || handle.inode->status.size))
    handle.write.position.record_append_range(position, size, handle.file->has_group_size());
  if (const uint64_t written_size = take_written_size(request, *info, position, size)) {
    if (const auto end = handle.write.split_write.write_end)
      handle.write.position.record_write(position + written_size, *end);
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
      /*needs_position=*/!is_append && (start != position || handle.write.position.has_translation()),
      [&state, request, key = info->fh, flags = info->flags, copy = *bytes, position,
       start](const CallerTransfer& transfer) {
        const auto& [kind, call] = transfer;
        if ((flags & O_APPEND) != 0) return send_write(request, key, copy, position, start, call);
        FileHandle& inspected = state.files.at(key);
        // xz replaces O_APPEND with a seek to the end, which is another offset in each member.
        const std::optional<uint64_t> distance = inspected.write.position.find_distance_from_end(position);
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
        if (is_positioned && inspected.write.position.is_hole_start(position) &&
            !inspected.write.split_write.may_continue)
          return reply_status(request, make_error(ESPIPE, "the members have no common size"));
        if (inspected.write.partial_size == position && (is_positioned || start == 0)) {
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
  if (get_state(request).files.at(info->fh).write.split_write.written_size == 0)
    return apply_write(request, data, size, offset, info);
  // A part that is already written needs no data, so a full budget does not fail it.
  const auto write_copy = [request, copy = copy_request_data(get_state(request), {data, size}), size, offset,
                           file_info = *info] {
    if (!copy && get_state(request).files.at(file_info.fh).write.split_write.written_size == 0)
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
      check_reopen(state, inode, make_callback<OpenFilePointer>(request, OnInterrupt::kContinue, on_file)),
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
  if (handle.write.partial_size && size > 0) {
    return check_partial_size(request, key, std::max(size, *handle.write.partial_size),
                              [=] { truncate_open_file(request, key, size); });
  }
  const OpenFilePointer file = handle.file;
  const Callback<void> reply =
      [weak_state = state.weak_from_this(), key, size,
       reply_size = make_attributes_callback(request, handle.inode, size)](const Status& status) {
        if (const auto live_state = weak_state.lock(); live_state && status)
          live_state->files.at(key).write.position.record_truncation(size);
        reply_size(status);
      };
  const Callback<void> truncate = [file, size, reply](const Status& status) {
    status ? file->truncate(size, reply) : reply(status);
  };
  if (state.file_system.predict_attributes(handle.inode->path) || handle.write.position.is_extension(size))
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
      handle.write.written_range.length == 0;
  const std::optional<uint64_t> assumed_size = is_truncate_command
                                                   ? handle.write.position.get_assumed_size()
                                                   : handle.write.position.find_assumed_size(size);
  if (!assumed_size && handle.write.position.translate_offset(size) == size) return truncate({});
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

// A sparse copy seeks over its last hole, and extends the file only if fstat gives less than its position.
void reply_unequal_sizes(fuse_req_t request, uint64_t key, const GroupSize& size) {
  MountState& state = get_state(request);
  inspect_positions(request, state.files.at(key).inode->path,
                    [&state, request, key, size](const std::vector<uint64_t>& positions) {
                      if (!state.files.contains(key)) return reply_status(request, make_error(ESTALE, ""));
                      FileHandle& handle = state.files.at(key);
                      // A write at the reported size is refused, which one at offset 0 must not be.
                      const uint64_t min_size = std::max<uint64_t>(size.min_size, 1);
                      const auto hole_end = std::ranges::find_if(positions, [&](uint64_t position) {
                        return position > min_size && position <= size.size &&
                               !handle.write.position.is_continuation(position);
                      });
                      if (hole_end == positions.end())
                        return reply_attributes(request, *handle.inode, size.size);
                      handle.write.position.record_hole(min_size, *hole_end);
                      reply_attributes(request, *handle.inode, min_size);
                    });
}

}  // namespace

// A writer derives offsets from the size, so it gets that of the largest member: no write there overwrites
// data. No signal interrupts the request, because no program repeats an fstat or lseek.
void reply_group_size(fuse_req_t request, uint64_t key, bool is_seek) {
  MountState& state = get_state(request);
  // tail would take the size for that of the report, and omit failed members.
  if (const FileHandle& handle = state.files.at(key);
      is_seek && handle.write.has_unread_report && (handle.flags & O_ACCMODE) == O_RDWR)
    return reply_status(request, make_error(ESPIPE, ""));
  const auto reply = make_callback<Result<GroupSize>>(
      request, OnInterrupt::kContinue, [&state, request, key, is_seek](const Result<GroupSize>& result) {
        // A stat through /proc/PID/fd can outlast the descriptor.
        if (!state.files.contains(key)) return reply_status(request, make_error(ESTALE, ""));
        FileHandle& handle = state.files.at(key);
        const bool has_real_files = result || result.error().code != ENODATA;
        const GroupSize size =
            result.value_or(GroupSize{.is_uniform = !has_real_files, .is_complete = !has_real_files});
        if (is_seek && !size.is_uniform && (handle.flags & O_APPEND) == 0)
          return reply_status(request, make_error(ESPIPE, ""));
        handle.write.position.record_size(size.size, size.is_uniform);
        if (is_seek && result && size.is_uniform) handle.write.position.record_seek_to_end(size.size);
        handle.write.partial_size = size.is_complete ? std::nullopt : std::optional(size.size);
        if (!size.is_uniform && (handle.flags & O_APPEND) == 0)
          return reply_unequal_sizes(request, key, size);
        is_seek ? reply_seek_attributes(request, *handle.inode, size.size)
                : reply_attributes(request, *handle.inode, size.size);
      });
  state.files.at(key).file->read_group_size(
      [reply](const Result<GroupSize>& size) { reply(Result<Result<GroupSize>>(tl::in_place, size)); });
}

void record_found_group(fuse_req_t request, const Inode& inode) {
  constexpr size_t kMaxRecordCount = 1024;
  MountState& state = get_state(request);
  if (!is_generated_file(inode.status) || state.file_system.predict_attributes(inode.path)) return;
  if (state.found_groups.size() == kMaxRecordCount) state.found_groups.pop_front();
  state.found_groups.emplace_back(fuse_req_ctx(request)->pid, get_serial_number(inode.path));
}

// A read that is not a pread moves the file position, at which the kernel sends the next write.
void reply_writer_read(fuse_req_t request, uint64_t key, uint64_t offset, const ChunkedContent& content,
                       bool is_report) {
  MountState& state = get_state(request);
  inspect_transfer(request, state.files.at(key).inode->path, offset, /*needs_position=*/true,
                   [=, &state](const CallerTransfer& transfer) {
                     WritePosition& position = state.files.at(key).write.position;
                     if (transfer.kind == TransferKind::kSequential) {
                       is_report ? position.record_report_read(offset, content)
                                 : position.record_write(offset + content.size(), kAmbiguousOffset);
                     }
                     state.read_replies.send_reply(request, content);
                   });
}

void choose_open_settings(fuse_req_t request, const std::string& path, const OpenSettings& settings,
                          const std::function<void(const OpenSettings&)>& on_done) {
  // cp omits O_CREAT because its stat has found one member.
  const bool has_found_group =
      std::ranges::count(get_state(request).found_groups,
                         std::pair(fuse_req_ctx(request)->pid, get_serial_number(path))) > 0;
  inspect_open(request, path, settings.flags, [=](CallerOpen caller) {
    // The kernel drops O_CREAT if the lookup found the file, though other members of a group may lack it.
    const bool should_create =
        caller.has_creation_flag == true ||
        ((settings.flags & (O_TRUNC | O_APPEND)) != 0 && (!caller.has_creation_flag || has_found_group));
    on_done({settings.flags | (should_create ? O_CREAT : 0), settings.permissions,
             std::move(caller.source_files)});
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
