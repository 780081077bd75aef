#include "provider/exports/file_writer.h"

#include <algorithm>
#include <array>

#include "base/common/file_version.h"
#include "provider/entry/basic_entries.h"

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

}  // namespace

Status FileWriter::apply_request(const WriteRequest& request) {
  if (request.mode == WriteMode::kSync) return sync_file();
  if (request.mode == WriteMode::kSetTime) return set_modification_time(request);
  if (request.mode == WriteMode::kTestLock) return test_lock(request);
  if (request.mode == WriteMode::kRefuse) return check_refused_files(request);
  if (request.mode == WriteMode::kOpenExclusively) return create_exclusively(request);
  if (!request.is_continuation) {
    call_status_ = {};
    has_call_effect_ = false;
    buffer_.reset();
  } else if (call_status_ && request.sequence_number != sequence_number_ + 1) {
    call_status_ = make_error(EIO, "an earlier part of the write is missing");
  }
  sequence_number_ = request.sequence_number;
  if (call_status_) call_status_ = apply_part(request);
  if (call_status_) return {};
  staged_.reset();
  buffer_.reset();
  if (!has_call_effect_) return call_status_;
  return make_error(EINPROGRESS, "{}, after earlier parts of the write", call_status_.error().message);
}

Status FileWriter::apply_part(const WriteRequest& request) {
  if (request.needs_replacement && !is_replaced_)
    return make_error(EIO, "the file keeps its old content, because the write that replaces it failed");
  if (request.offset >= kAmbiguousOffset && request.mode != WriteMode::kAppend) {
    return make_error(ESPIPE,
                      "the offset is ambiguous after a partial write or a partly read report; use pwrite, "
                      "lseek or O_APPEND");
  }
  const bool is_replacement = request.mode == WriteMode::kStage || request.mode == WriteMode::kReplace;
  // With O_TRUNC, a replacement is repeated for the members that missed it.
  const bool is_repeated = is_replaced_ && request.should_truncate;
  return is_replacement && !is_repeated ? replace_content(request) : collect_part(request);
}

Status FileWriter::collect_part(const WriteRequest& request) {
  const bool is_first_part =
      std::exchange(remaining_size_, request.remaining_size) == 0 || !request.is_continuation;
  if (is_first_part && request.remaining_size > 0) {
    const uint64_t size = request.data.size() + std::min(request.remaining_size, 2 * kMaxReadBytes);
    // Without the memory, each part is written as it arrives.
    if (auto memory = reserve_memory(get_process_budget(), size, MemoryUse::kFileContent))
      buffer_.emplace(CallBuffer{std::move(*memory)}).data.reserve(size);
  }
  if (!buffer_) {
    return write_in_place(request, request.data, request.offset).map([this] { has_call_effect_ = true; });
  }
  const uint64_t offset = request.offset - buffer_->data.size();
  buffer_->data += request.data;
  if (request.remaining_size > 0) return {};
  Status status = write_in_place(request, buffer_->data, offset);
  has_call_effect_ |= status.has_value();
  buffer_.reset();
  return status;
}

// Keeps the inode, because a job may be appending to it.
Status FileWriter::write_in_place(const WriteRequest& request, std::string_view data, uint64_t offset) {
  if (Status status = file_.get_inode() ? Status() : create_file(request.creation_permissions); !status)
    return status;
  if (Status status = file_.get_inode()->check_identity(); !status) return status;
  // The front end repeats `should_truncate` until every member has confirmed it.
  const bool should_truncate = request.should_truncate && !is_truncated_ && !is_replaced_;
  const bool is_append = request.mode == WriteMode::kAppend;
  Result<FileDescriptor> file = file_.get_inode()->open_file(
      O_WRONLY | (is_append ? O_APPEND : 0) | (should_truncate ? O_TRUNC : 0), Blocking::kAllowed);
  if (!file) return forward_error(file);
  is_truncated_ |= should_truncate;
  if (std::exchange(has_creation_token_, false)) set_access_time(*file, {0, UTIME_NOW});
  if (request.mode == WriteMode::kResize && ftruncate(file->get(), static_cast<off_t>(offset)) != 0)
    return make_system_error("ftruncate");
  if (request.mode == WriteMode::kAllocate) {
    if (Status status = allocate_range(*file, offset, request.range_size); !status) return status;
  }
  if (Status status = write_at_offset(file->get(), data, is_append ? 0 : offset); !status)
    return should_truncate ? make_error(EINPROGRESS, "{}, after the truncation", status.error().message)
                           : status;
  Status status = request.should_sync ? sync_descriptor(*file) : Status();
  // A network file system reports a failed write at the close.
  if (status && close(file->release()) != 0) status = make_system_error("close");
  return status ? status : make_error(EINPROGRESS, "{}", status.error().message);
}

Status FileWriter::replace_content(const WriteRequest& request) {
  if (request.offset == 0 || (request.should_truncate && !request.is_continuation)) {
    auto staged = StagedFile::create_for(lookup_.target, request.creation_permissions);
    if (!staged) return forward_error(staged);
    staged_ = std::move(*staged);
    if (Status status = staged_->skip_bytes(request.offset); !status) return status;
  }
  if (!staged_ || staged_->get_size() != request.offset)
    return make_error(EIO, "the part of the new content before offset {} is missing", request.offset);
  Status status = staged_->append_data(request.data);
  if (!status || request.mode == WriteMode::kStage) return status;
  return std::exchange(staged_, nullptr)->install_file([&](const InodePointer& inode) {
    file_.record_replacement(inode, request.arrival_time);
    is_replaced_ = true;
  });
}

Status FileWriter::create_file(mode_t permissions) {
  const Inode& directory = *lookup_.target->parent->inode;
  const std::string& name = lookup_.target->name;
  const FileDescriptor file(
      openat(directory.get_descriptor(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
  if (!file && errno != EEXIST) return make_system_error("create");
  return pin_new_file(directory, name, file);
}

Status FileWriter::create_exclusively(const WriteRequest& request) {
  if (has_creation_token_) return {};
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
  is_truncated_ = true;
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

Status FileWriter::check_refused_files(const WriteRequest& request) const {
  if (request.refused_files.empty() && !request.needs_write_access)
    return make_error(EBUSY, "not truncated, because the group is partial and has no explicit quorum");
  if (Status status = request.needs_write_access ? check_write_access(request) : Status(); !status)
    return status;
  if (!file_.get_inode()) return {};
  const FileVersion version = file_.get_inode()->make_version(file_.get_inode()->get_status());
  // Two hosts see different states of a shared file that is being written, for as long as they cache
  // attributes.
  constexpr int64_t kAttributeCacheSeconds = 120;
  const int64_t min_recent_seconds = std::time(nullptr) - kAttributeCacheSeconds;
  const auto is_source = [&](const FileVersion& source) {
    if (is_same_file(version, source)) return true;
    // A host that mounts this node's own disk sees no later state than the node does.
    const bool may_be_source =
        is_shared_file(version) ||
        (is_shared_file(source) && source.modification_seconds <= version.modification_seconds);
    return may_be_source && source.inode_number == version.inode_number &&
           std::max(source.modification_seconds, version.modification_seconds) > min_recent_seconds;
  };
  if (std::ranges::none_of(request.refused_files, is_source)) return {};
  return make_error(EBUSY, "the caller has opened the file for reading through another path");
}

// A member of another type never takes a write, so only a copy, which ends at its first error, is refused for
// it.
Status FileWriter::check_write_access(const WriteRequest& request) const {
  if (!lookup_.is_writable) return make_read_only_error();
  const InodePointer& inode = file_.get_inode();
  if (!inode) {
    const bool can_create = faccessat(lookup_.target->parent->inode->get_descriptor(), ".", W_OK, 0) == 0;
    return can_create ? Status() : make_system_error("create");
  }
  if (!S_ISREG(inode->get_status().st_mode) && request.refused_files.empty()) return {};
  return inode->open_file(O_WRONLY, Blocking::kAllowed).map([](const FileDescriptor& /*file*/) {});
}

Status FileWriter::set_modification_time(const WriteRequest& request) const {
  if (!file_.get_inode()) return make_not_found_error(lookup_.name);
  const timespec time{request.modification_seconds, request.modification_nanoseconds};
  // Only the owner may set one time alone.
  const std::array<timespec, 2> times{time.tv_nsec == UTIME_NOW ? time : timespec{0, UTIME_OMIT}, time};
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get_inode()->get_descriptor());
  return utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0 ? Status() : make_system_error("utimensat");
}

Status FileWriter::test_lock(const WriteRequest& request) const {
  if (!file_.get_inode()) return {};
  const Result<FileDescriptor> file = file_.get_inode()->open_file(O_RDONLY, Blocking::kAllowed);
  if (!file) return forward_error(file);
  struct flock lock {};
  lock.l_type = F_RDLCK;
  lock.l_start = static_cast<off_t>(request.offset);
  lock.l_len = static_cast<off_t>(request.range_size);
  // A file system without locks has no conflict.
  if (fcntl(file->get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return make_error(EDEADLK, "process {} has a write lock", lock.l_pid);
}

Status FileWriter::sync_file() const {
  const InodePointer& inode = file_.get_inode();
  if (!inode) return {};
  return inode->open_file(O_RDONLY, Blocking::kAllowed)
      .or_else([&](const Error& /*error*/) { return inode->open_file(O_WRONLY, Blocking::kAllowed); })
      .and_then(sync_descriptor);
}

}  // namespace tgfs
