#include "tgfs/file_tools/local_copy.h"

#include <sys/stat.h>

namespace tgfs::tools {

Result<std::unique_ptr<LocalCopy>> LocalCopy::create_for(std::filesystem::path path) {
  std::unique_ptr<LocalCopy> copy(new LocalCopy(std::move(path)));
  uint64_t random_number = 0;
  if (getentropy(&random_number, sizeof random_number) != 0) return make_system_error("getentropy");
  const std::filesystem::path directory = copy->path_.parent_path();
  copy->temporary_path_ = directory / fmt::format(".tgfs-{:016x}", random_number);
  // Not even SIGKILL leaves a file without a name. NFS has no such files.
  copy->file_.reset(open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!copy->file_ && errno == EOPNOTSUPP) {
    copy->file_.reset(
        open(copy->temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    copy->has_name_ = static_cast<bool>(copy->file_);
  }
  if (!copy->file_) return make_system_error(copy->path_.native());
  return copy;
}

LocalCopy::~LocalCopy() {
  file_.reset();
  if (has_name_) unlink(temporary_path_.c_str());
}

Status LocalCopy::append_bytes(std::string_view bytes) {
  return write_all(file_.get(), bytes).map_error([this](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", path_.native(), error.message)};
  });
}

Status LocalCopy::install_file(mode_t new_file_mode) {
  struct stat existing {};
  const bool is_replacement = lstat(path_.c_str(), &existing) == 0 && S_ISREG(existing.st_mode);
  if (fchmod(file_.get(), is_replacement ? existing.st_mode & ACCESSPERMS : new_file_mode) != 0 ||
      (fsync(file_.get()) != 0 && errno != EINVAL) ||
      (!std::exchange(has_name_, true) && linkat(AT_FDCWD, get_descriptor_path(file_).c_str(), AT_FDCWD,
                                                 temporary_path_.c_str(), AT_SYMLINK_FOLLOW) != 0) ||
      close(file_.release()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0)
    return make_system_error(path_.native() + ": cannot install the copy");
  has_name_ = false;
  return {};
}

Status sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const bool is_done =
      directory ? fsync(directory.get()) == 0 || errno == EINVAL || errno == EROFS : errno == EACCES;
  return is_done ? Status() : make_system_error(path.native());
}

}  // namespace tgfs::tools
