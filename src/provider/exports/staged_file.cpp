#include "provider/exports/staged_file.h"

#include "provider/exports/file_access.h"

namespace tgfs {

Status write_at_offset(int descriptor, std::string_view data, uint64_t offset) {
  if (lseek(descriptor, static_cast<off_t>(offset), SEEK_SET) < 0) return make_system_error("lseek");
  std::string_view remainder = data;
  Status status = write_all(descriptor, remainder);
  if (status || remainder.size() == data.size()) return status;
  return make_error(EINPROGRESS, "{}, after {} of {} bytes", status.error().message,
                    data.size() - remainder.size(), data.size());
}

Status sync_descriptor(const FileDescriptor& file) {
  return fsync(file.get()) == 0 || errno == EINVAL ? Status() : make_system_error("fsync");
}

Status sync_directory(const Inode& directory, const FileDescriptor& file) {
  const FileDescriptor opened(openat(directory.get_descriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  Status status;
  if (opened) {
    status = sync_descriptor(opened);
  } else if (file && syncfs(file.get()) != 0) {  // A writable directory need not be readable.
    status = make_system_error("syncfs");
  }
  return status ? status : make_error(EINPROGRESS, "cannot flush the directory: {}", status.error().message);
}

Result<std::unique_ptr<StagedFile>> StagedFile::create_for(LocationPointer target, mode_t mode) {
  std::unique_ptr<StagedFile> staged(new StagedFile(std::move(target)));
  const Status status =
      staged->open_temporary_file(staged->target_->inode ? S_IRUSR | S_IWUSR : mode).and_then([&] {
        return staged->copy_target_access();
      });
  if (!status) return forward_error(status);
  return staged;
}

StagedFile::~StagedFile() {
  if (!file_ && !name_) return;
  // On NFS, a file that is removed while it is open gets another temporary name.
  run_detached([name = std::make_shared<std::shared_ptr<TemporaryName>>(std::move(name_)),
                descriptor = file_.release()] {
    close(descriptor);
    name->reset();
  });
}

Status StagedFile::open_temporary_file(mode_t mode) {
  file_.reset(openat(get_directory_descriptor(), ".", O_WRONLY | O_TMPFILE | O_CLOEXEC, mode));
  if (!file_ && errno == EOPNOTSUPP) {
    if (Status status = reserve_name(); !status) return status;
    file_.reset(
        openat(get_directory_descriptor(), name_->get_text(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  }
  return file_ ? Status() : make_system_error("create a temporary file");
}

Status StagedFile::reserve_name() {
  return TemporaryName::reserve_in(target_->parent->inode).map([this](auto name) {
    name_ = std::move(name);
  });
}

// On a shared file system, another node can replace the target meanwhile, which invalidates its old inode.
Status StagedFile::copy_target_access() const {
  constexpr int kMaxAttemptCount = 1000;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = try_copy_target_access();
    const bool is_stale = !status && (status.error().code == ENOENT || status.error().code == ESTALE);
    if (!is_stale || attempt_count == kMaxAttemptCount) return status;
  }
}

// Looks the target up again, because its rights may have changed since the open.
Status StagedFile::try_copy_target_access() const {
  const auto original = target_->parent->inode->pin_child(target_->name, Blocking::kAllowed);
  if (!original) {
    const bool is_missing = original.error().code == ENOENT &&
                            faccessat(get_directory_descriptor(), target_->name.c_str(), F_OK, 0) != 0;
    return is_missing ? Status() : forward_error(original);
  }
  if (!S_ISREG((*original)->get_status().st_mode))
    return make_error(EINVAL, "'{}' is not a regular file", target_->name);
  // A rename needs no permission on the file that it replaces, so the check is explicit. One that has
  // appeared since the open may be another member's copy of a read-only file.
  if (target_->inode && faccessat(get_directory_descriptor(), target_->name.c_str(), W_OK, 0) != 0 &&
      errno != ENOENT)
    return make_system_error(target_->name);
  return copy_access_rights(**original, file_);
}

Status StagedFile::write_data(std::string_view data, uint64_t offset) {
  constexpr size_t kMinWritebackBytes = 256 << 10;
  const size_t size = data.size();
  size_ = std::max(size_, offset + size);
  if (lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) return make_system_error("lseek");
  if (Status status = write_all(file_.get(), data); !status) return status;
  // The storage then works during the transfer, instead of at the fsync after it.
  if (size >= kMinWritebackBytes)
    sync_file_range(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
  return {};
}

Status StagedFile::install_file(const WriteRequest& request,
                                const std::function<void(const InodePointer&)>& on_renamed) {
  if (const Status status = copy_target_access(); !status) return forward_error(status);
  if (fsync(file_.get()) != 0) return make_system_error("fsync");
  const int directory = get_directory_descriptor();
  if (!name_) {
    // linkat cannot replace a name.
    if (const Status status = reserve_name(); !status) return forward_error(status);
    if (linkat(AT_FDCWD, get_descriptor_path(file_).c_str(), directory, name_->get_text(),
               AT_SYMLINK_FOLLOW) != 0)
      return make_system_error("link the temporary file");
  }
  Result<InodePointer> inode = Inode::pin_path(directory, name_->get_text(), O_NOFOLLOW, Blocking::kAllowed);
  if (!inode) return forward_error(inode);
  if (Status status = request.check_expiry(); !status) return status;
  if (renameat(directory, name_->get_text(), directory, target_->name.c_str()) != 0)
    return make_system_error("rename");
  on_renamed(*inode);
  Status status = sync_directory(*target_->parent->inode, file_);
  file_.reset();
  name_.reset();
  return status;
}

}  // namespace tgfs
