#include "provider/exports/staged_file.h"

#include <tuple>

namespace tgfs {
namespace {

// A rename needs no permission on the file that it replaces, so the check is explicit.
Status check_replaceable(const Location& target) {
  if (!S_ISREG(target.inode->get_status().st_mode))
    return make_error(EINVAL, "'{}' is not a regular file", target.name);
  if (faccessat(target.parent->inode->get_descriptor(), target.name.c_str(), W_OK, 0) == 0 || errno == ENOENT)
    return {};
  return make_system_error(target.name);
}

Status copy_owner_and_mode(const struct stat& original, int descriptor) {
  // Only root may set the owner, and only a group's members the group.
  std::ignore = fchown(descriptor, -1, original.st_gid);
  std::ignore = fchown(descriptor, original.st_uid, -1);
  if (fchmod(descriptor, original.st_mode & ACCESSPERMS) != 0) return make_system_error("fchmod");
  return {};
}

}  // namespace

Status write_at_offset(int descriptor, std::string_view data, uint64_t offset) {
  if (lseek(descriptor, static_cast<off_t>(offset), SEEK_SET) < 0) return make_system_error("lseek");
  std::string_view remainder = data;
  Status status = write_all(descriptor, remainder);
  if (status || remainder.size() == data.size()) return status;
  return make_error(EINPROGRESS, "{}, after {} of {} bytes", status.error().message,
                    data.size() - remainder.size(), data.size());
}

Result<std::unique_ptr<StagedFile>> StagedFile::create_for(LocationPointer target, mode_t mode) {
  const InodePointer original = target->inode;
  if (const Status status = original ? check_replaceable(*target) : Status(); !status)
    return forward_error(status);
  uint64_t random_number = 0;  // Nodes on different hosts may share the directory.
  if (getentropy(&random_number, sizeof random_number) != 0) return make_system_error("getentropy");
  std::string name = fmt::format(".tgfs-{:016x}", random_number);
  FileDescriptor file(openat(target->parent->inode->get_descriptor(), name.c_str(),
                             O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, original ? S_IRUSR | S_IWUSR : mode));
  if (!file) return make_system_error("create a temporary file");
  const Status status = original ? copy_owner_and_mode(original->get_status(), file.get()) : Status();
  auto staged = std::make_unique<StagedFile>(std::move(target), std::move(name), std::move(file));
  if (!status) return forward_error(status);
  return staged;
}

StagedFile::StagedFile(LocationPointer target, std::string name, FileDescriptor file)
    : target_(std::move(target)), name_(std::move(name)), file_(std::move(file)) {}

StagedFile::~StagedFile() {
  if (!file_) return;
  run_detached([directory = target_->parent, name = name_, descriptor = file_.release()] {
    close(descriptor);
    unlinkat(directory->inode->get_descriptor(), name.c_str(), 0);
  });
}

Status StagedFile::append_data(std::string_view data) { return write_all(file_.get(), data); }

Result<InodePointer> StagedFile::install_file() {
  if (fsync(file_.get()) != 0) return make_system_error("fsync");
  const int directory = get_directory_descriptor();
  Result<InodePointer> inode = Inode::pin_path(directory, name_, O_NOFOLLOW, Blocking::kAllowed);
  if (!inode) return inode;
  if (renameat(directory, name_.c_str(), directory, target_->name.c_str()) != 0)
    return make_system_error("rename");
  file_.reset();
  return inode;
}

}  // namespace tgfs
