#include "provider/exports/file_writer.h"

#include <algorithm>
#include <array>

#include "provider/entry/basic_entries.h"
#include "provider/exports/removed_files.h"

namespace tgfs {
namespace {

// The access time holds a creation token, in seconds because Lustre keeps no more. After a failure, the other
// members return EEXIST.
void set_access_time(const FileDescriptor& file, timespec time) {
  const std::array<timespec, 2> times{time, {0, UTIME_NOW}};  // libfuse 2 ignores one time alone.
  futimens(file.get(), times.data());
}

// The open makes a network file system fetch the status again.
bool has_creation_token(const Inode& inode, uint64_t token) {
  const Result<FileDescriptor> file = inode.open_file(O_WRONLY, Blocking::kAllowed);
  struct stat status {};
  return file && fstat(file->get(), &status) == 0 && status.st_size == 0 &&
         std::cmp_equal(status.st_atim.tv_sec, token);
}

// Where the file system cannot allocate, only extends the file: glibc's emulation could overwrite a job's
// write.
Status allocate_range(const FileDescriptor& file, uint64_t offset, uint64_t size) {
  if (fallocate(file.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(size)) == 0) return {};
  if (errno == ENOSPC) return make_error(EINPROGRESS, "fallocate: no space for {} bytes", size);
  if (errno != EOPNOTSUPP) return make_system_error("fallocate");
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error("fstat");
  if (std::cmp_greater_equal(status.st_size, offset + size)) return {};
  return ftruncate(file.get(), static_cast<off_t>(offset + size)) == 0 ? Status()
                                                                       : make_system_error("ftruncate");
}

Status resize_file(const FileDescriptor& file, const WriteRequest& request) {
  if (const off_t size = lseek(file.get(), 0, SEEK_END);
      std::cmp_not_equal(request.expected_size.value_or(size), size))
    return make_error(ESPIPE, "the file has {} bytes, and the descriptor's last append ended at {}", size,
                      request.expected_size.value_or(0));
  return ftruncate(file.get(), static_cast<off_t>(request.offset)) == 0 ? Status()
                                                                        : make_system_error("ftruncate");
}

}  // namespace

Status FileWriter::apply_request(const WriteRequest& request) {
  election_claim_.release_claim();
  if (request.mode == WriteMode::kEndElection)
    return has_lost_election_ ? make_error(EALREADY, "another member appends to this file") : Status();
  if (request.mode == WriteMode::kSync) return sync_file();
  if (request.mode == WriteMode::kSetTime) return set_modification_time(request);
  if (request.mode == WriteMode::kSetPermissions) return set_permissions(request);
  if (!request.is_continuation) has_call_effect_ = false;
  const bool is_dependent = request.is_continuation || request.needs_earlier_requests;
  if (!is_dependent) discard_writes({});
  if (!is_dependent ||
      (request.mode == WriteMode::kOpenExclusively && !status_ && status_.error().code == EEXIST))
    status_ = {};
  if (status_ && is_dependent && request.sequence_number != sequence_number_ + 1)
    status_ = make_error(EIO, "an earlier part of the write is missing");
  sequence_number_ = request.sequence_number;
  if (status_) status_ = apply_part(request);
  if (status_) return {};
  discard_writes(request);
  new_file_.reset();
  if (!has_call_effect_ || status_.error().code == EINPROGRESS) return status_;
  return make_error(EINPROGRESS, "{}, after earlier parts of the write", status_.error().message);
}

// As in a local file, the failure of a call does not undo the earlier ones.
void FileWriter::discard_writes(const WriteRequest& request) {
  if (!has_staged_writes() && (!appender_ || !request.should_undo_append)) return;
  const auto lock = state_->lock_inode();
  replacement_.reset();
  if (request.undo_id != 0) {
    const Status restored = request.check_expiry().and_then([&] {
      return writable_->change_file(
          /*is_append=*/false,
          std::bind_front(restore_removed_file, request.undo_id, std::cref(*lookup_.directory->inode)));
    });
    if (!restored)
      status_ = make_error(EINPROGRESS, "cannot restore the removed file: {}", restored.error().message);
  }
  const Result<bool> has_effect = request.should_undo_append
                                      ? appender_->undo_appends(request)
                                      : appender_->commit_confirmed_appends(request.confirmed_append_size);
  if (status_ || has_effect == false) return;
  status_ = make_error(EINPROGRESS, "{}; {}", status_.error().message,
                       has_effect ? "the file has the earlier appends" : has_effect.error().message);
}

uint64_t FileWriter::predict_size(uint64_t size) const {
  if (replacement_ && !replacement_->is_superseded()) return replacement_->get_size();
  return size + (appender_ ? appender_->get_pending_size() : 0);
}

Status FileWriter::commit_before_read() {
  const auto lock = state_->lock_inode();
  // The read has no expiry of its own.
  const Status status = commit_writes({});
  if (!status) replacement_.reset();
  return status ? status : status_ = status;
}

Status FileWriter::prepare_commit(const WriteRequest& request) {
  if (!replacement_) return {};
  state_->commit_all_appends();
  return replacement_->prepare_commit(
      request, !has_data(request.mode) && !request.is_unused &&
                   (request.may_have_reader || state_->get_readers().may_have_interrupted_copy(
                                                   reader_version_, replacement_->get_size())));
}

Status FileWriter::commit_writes(const WriteRequest& request) {
  if (!has_staged_writes()) return appender_->commit_appends();
  const Status status = replacement_ ? prepare_commit(request).and_then([&] {
    const auto turn = wait_for_commit_turn(*lookup_.target, *file_.get_inode(), request);
    return state_->commit_replacement(*std::exchange(replacement_, nullptr), request);
  })
                                     : appender_->commit_appends();
  has_call_effect_ |= status.has_value();
  return status;
}

Status FileWriter::apply_part(const WriteRequest& request) {
  if (request.needs_replacement && !is_replaced_)
    return make_error(EIO, "the file keeps its old content, because the write that replaces it failed");
  if (request.mode == WriteMode::kDiscard)
    return make_error(ECANCELED, "not written, because the write could not reach every member");
  if (request.mode == WriteMode::kCheckAccess) return check_write_access();
  if (request.mode == WriteMode::kOpenExclusively) return create_exclusively(request);
  const bool is_replacement = request.mode == WriteMode::kStage || request.mode == WriteMode::kReplace;
  // With O_TRUNC, a replacement is repeated for the members that missed it.
  if (is_replacement && !(is_replaced_ && request.should_truncate)) return replace_file(request);
  if (Status status = open_inode(request); !status) return status;
  const auto lock = state_->lock_inode();
  return apply_in_place(request);
}

Status FileWriter::apply_in_place(const WriteRequest& request) {
  // If the call fails elsewhere, this member does not know what the elected one has done.
  const bool is_represented = request.has_elected_appender && has_lost_election_;
  has_call_effect_ |= is_represented;
  if (request.mode == WriteMode::kPrepareCommit) return prepare_commit(request);
  if (request.mode == WriteMode::kCommit) return commit_writes(request);
  if (request.mode == WriteMode::kOpen) return open_for_writes(request);
  Status status;
  if (request.mode == WriteMode::kAppend && is_represented) {
    state_->commit_earlier_appends();
  } else if (request.mode == WriteMode::kAppend && !replacement_) {
    status = appender_->append_data(request).map([this](bool has_effect) { has_call_effect_ |= has_effect; });
  } else {
    status = replacement_ ? Status() : commit_writes(request);
    state_->commit_all_appends();
    // For one file, the other replacement has done the truncation, as in `> FILE 2> FILE`.
    if (replacement_ && replacement_->is_superseded() && !replacement_->has_own_write() &&
        !request.may_stage && has_data(request.mode)) {
      replacement_.reset();
      return apply_in_place(request);
    }
    if (status) status = replacement_ ? stage_change(request) : change_in_place(request);
  }
  return status && request.should_sync && !has_staged_writes() ? mark_unknown(sync_file()) : status;
}

Status FileWriter::open_inode(const WriteRequest& request) {
  if (Status status = file_.get_inode() ? Status() : create_file(request); !status) return status;
  if (writable_ && writable_->get_inode() == file_.get_inode()) return {};
  return WritableInode::open_inode(file_.get_inode()).map([this](auto writable) {
    writable_ = std::move(writable);
    replacement_.reset();
    state_ = InodeState::share_state(file_.get_inode());
    appender_ = std::make_unique<FileAppender>(lookup_.target->parent->inode, writable_, state_);
  });
}

Status FileWriter::open_for_writes(const WriteRequest& request) {
  Status status = writable_->change_file(request.is_append_only, [&](const FileDescriptor& file) {
    if (std::exchange(has_creation_token_, false)) set_access_time(file, {0, UTIME_NOW});
    return Status();
  });
  if (status && request.group_change_id != 0 && !file_.get_inode()->is_pseudo_file())
    has_lost_election_ =
        !election_claim_.claim_file(*lookup_.target, *file_.get_inode(), request.group_change_id);
  // Each write to a pseudo file is a command, whose error its caller needs at once.
  if (!status || !request.should_truncate || file_.get_inode()->is_pseudo_file()) return status;
  state_->commit_all_appends();
  reader_version_ = state_->get_readers().get_version();
  replacement_ = state_->create_replacement(lookup_.target->parent->inode, writable_);
  return replacement_->start_replacement(request);
}

Status FileWriter::stage_change(const WriteRequest& request) {
  const uint64_t size = replacement_->get_size();
  if (request.mode == WriteMode::kResize) return replacement_->set_size(request, request.offset);
  if (request.mode == WriteMode::kAllocate)
    return replacement_->set_size(request, std::max(size, request.offset + request.range_size));
  const uint64_t offset = request.mode == WriteMode::kAppend ? size : request.offset;
  // A copy of a file onto itself only repeats its bytes, and must still find the rest.
  const Result<bool> should_wait =
      request.may_stage ? true : has_bytes(*file_.get_inode(), request.data, offset);
  if (!should_wait) return forward_error(should_wait);
  const Status status = replacement_->write_data(request, offset);
  if (*should_wait) return status;
  if (status) return commit_writes(request);
  // On a full disk, the truncation makes room.
  if (status.error().code != ENOSPC && status.error().code != EDQUOT) return status;
  return commit_writes(request).and_then([&] { return apply_in_place(request); });
}

// Keeps the inode, because a job may be appending to it.
Status FileWriter::change_in_place(const WriteRequest& request) {
  const auto change = [&](const FileDescriptor& file) {
    Status status = request.check_expiry();
    if (!status) return status;
    status = request.mode == WriteMode::kResize ? resize_file(file, request)
             : request.mode == WriteMode::kAllocate
                 ? allocate_range(file, request.offset, request.range_size)
                 : write_at_offset(file.get(), request.data, request.offset);
    has_call_effect_ |= status.has_value();
    return status;
  };
  const uint64_t end = request.offset + request.range_size + request.data.size();
  return state_->change_range(*writable_, end, change, [&](StagedBytes& content) {
    if (request.mode == WriteMode::kResize) return content.set_size(request.offset);
    if (request.mode == WriteMode::kAllocate) return content.set_size(std::max(content.get_size(), end));
    return content.write_data(request.data, request.offset);
  });
}

Status FileWriter::replace_file(const WriteRequest& request) {
  if (request.offset == 0 || (request.should_truncate && !request.is_continuation)) {
    auto new_file = StagedFile::create_for(lookup_.target, request.creation_permissions);
    if (!new_file) return forward_error(new_file);
    new_file_ = std::move(*new_file);
  } else if (!new_file_ || new_file_->get_size() != request.offset) {
    return make_error(EIO, "the part of the new content before offset {} is missing", request.offset);
  }
  Status status = new_file_->write_data(request.data, request.offset);
  if (!status || request.mode == WriteMode::kStage) return status;
  return std::exchange(new_file_, nullptr)->install_file(request, [&](const InodePointer& inode) {
    file_.record_replacement(inode, request.arrival_time);
    is_replaced_ = true;
  });
}

Status FileWriter::create_file(const WriteRequest& request) {
  if (Status status = request.check_expiry(); !status) return status;
  const Inode& directory = *lookup_.target->parent->inode;
  const std::string& name = lookup_.target->name;
  const FileDescriptor file(openat(directory.get_descriptor(), name.c_str(),
                                   O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, request.creation_permissions));
  if (!file && errno != EEXIST) return make_system_error("create");
  return pin_new_file(directory, name, file);
}

Status FileWriter::create_exclusively(const WriteRequest& request) {
  if (has_creation_token_) return {};
  if (Status status = request.check_expiry(); !status) return status;
  // O_EXCL follows no symbolic link.
  const Inode& directory = *lookup_.directory->inode;
  const FileDescriptor file(openat(directory.get_descriptor(), lookup_.name.c_str(),
                                   O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, request.creation_permissions));
  const uint64_t token = request.creation_token;
  if (!file) {
    Status status = make_system_error("create");
    if (status.error().code != EEXIST || token == 0 || lookup_.target->inode) return status;
    const Result<InodePointer> inode = directory.pin_child(lookup_.name, Blocking::kAllowed);
    if (!inode || !has_creation_token(**inode, token)) return status;
  } else if (token != 0) {
    set_access_time(file, {static_cast<time_t>(token), 0});
  }
  has_creation_token_ = token != 0;
  return pin_new_file(directory, lookup_.name, file);
}

// `file` is open if this member has created it. The name is then synced, so that only the content awaits an
// fsync.
Status FileWriter::pin_new_file(const Inode& directory, const std::string& name, const FileDescriptor& file) {
  return directory.pin_child(name, Blocking::kAllowed).and_then([&](const InodePointer& inode) {
    file_.set_inode(inode);
    return file ? sync_directory(directory, file) : Status();
  });
}

Status FileWriter::check_write_access() const {
  const InodePointer& inode = file_.get_inode();
  if (!inode) {
    const bool can_create = faccessat(lookup_.target->parent->inode->get_descriptor(), ".", W_OK, 0) == 0;
    return can_create ? Status() : make_system_error("create");
  }
  return inode->open_file(O_WRONLY, Blocking::kAllowed).map([](const FileDescriptor& /*file*/) {});
}

Status FileWriter::set_modification_time(const WriteRequest& request) {
  if (Status status = file_.get_inode() ? Status() : create_file(request); !status) return status;
  const timespec time{request.modification_seconds, request.modification_nanoseconds};
  // Only the owner may set one time alone.
  const std::array<timespec, 2> times{time.tv_nsec == UTIME_NOW ? time : timespec{0, UTIME_OMIT}, time};
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get_inode()->get_descriptor());
  if (Status status = request.check_expiry(); !status) return status;
  return utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0 ? Status() : make_system_error("utimensat");
}

Status FileWriter::set_permissions(const WriteRequest& request) {
  const mode_t permissions = request.creation_permissions;
  if (!writable_) return make_error(EIO, "the open of the file has failed");
  // As a local descriptor does, this open stays writable.
  if (Status status = (permissions & S_IWUSR) == 0 ? writable_->keep_descriptors() : Status(); !status)
    return status;
  return request.check_expiry().and_then(
      [&] { return writable_->get_inode()->set_permissions(permissions); });
}

Status FileWriter::sync_file() const {
  const InodePointer& inode = file_.get_inode();
  if (!inode) return {};
  return inode->open_file(O_RDONLY, Blocking::kAllowed)
      .or_else([&](const Error& /*error*/) { return inode->open_file(O_WRONLY, Blocking::kAllowed); })
      .and_then(sync_descriptor);
}

}  // namespace tgfs
