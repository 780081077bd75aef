#include "runtime/session/private_file.h"

#include <fnmatch.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <optional>

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

constexpr int kMaxLinkCount = 40;

bool publish_file(const std::string& temporary_path, const std::string& path, IfExists if_exists) {
  if (if_exists == IfExists::kReplace) return rename(temporary_path.c_str(), path.c_str()) == 0;
  return link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST;
}

// A directory without read permission cannot be synchronized, and some file systems have no such operation.
bool sync_parent_directory(std::filesystem::path path) {
  const FileDescriptor directory(open(path.replace_filename(".").c_str(), O_RDONLY | O_CLOEXEC));
  return directory ? fsync(directory.get()) == 0 || errno == EINVAL : errno == EACCES;
}

Status write_to_stream(int descriptor, const std::string& path, std::string_view content) {
  if (descriptor < 0 || !write_all(descriptor, content)) return make_system_error("cannot write " + path);
  return {};
}

// Returns N for /dev/fd/N or /proc/self/fd/N.
std::optional<int> parse_descriptor_path(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::equivalent(path.parent_path(), "/proc/self/fd", error)) return std::nullopt;
  return parse_unsigned<int>(path.filename().string());
}

// Returns the descriptor that the resolved `path` names, or the standard stream that has it open.
std::optional<int> find_open_descriptor(const std::string& path) {
  if (const auto descriptor = parse_descriptor_path(path)) return descriptor;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (is_file_of_descriptor(path, stream)) return stream;
  }
  return std::nullopt;
}

// Follows the symbolic links of the last component. The result need not exist.
Result<std::string> resolve_output_path(std::filesystem::path path) {
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    if (parse_descriptor_path(path)) return path.string();
    struct stat status {};
    if (lstat(path.c_str(), &status) != 0 || !(S_ISLNK(status.st_mode) || S_ISFIFO(status.st_mode)))
      return path.string();
    if (!is_trusted_owner(status.st_uid))
      return make_error(EACCES, "{} belongs to another user (UID {})", path.string(), status.st_uid);
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    if (error) return path.string();
    path = path.parent_path() / target;
  }
  return make_error(ELOOP, "cannot write {}: too many levels of symbolic links", path.string());
}

}  // namespace

bool is_file_of_descriptor(const std::string& path, int descriptor) {
  struct stat named {};
  struct stat opened {};
  return stat(path.c_str(), &named) == 0 && fstat(descriptor, &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

Status write_private_file(const std::string& path, std::string_view content, IfExists if_exists) {
  if (struct stat existing{}; lstat(path.c_str(), &existing) == 0) {
    if (if_exists == IfExists::kKeep) return {};
    if (!S_ISREG(existing.st_mode)) return make_error(EEXIST, "cannot replace {}: not a regular file", path);
  }
  std::string temporary_path = path + ".tgfs.XXXXXX";
  FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return make_system_error("cannot create " + path);
  Status status;
  if (!write_all(file.get(), content) || fsync(file.get()) != 0 || close(file.release()) != 0 ||
      !publish_file(temporary_path, path, if_exists) || !sync_parent_directory(path)) {
    status = make_system_error("cannot write " + path);
  }
  unlink(temporary_path.c_str());
  return status;
}

bool is_temporary_file_name(const std::string& name, const std::string& final_name) {
  return fnmatch((final_name + ".tgfs.??????").c_str(), name.c_str(), 0) == 0;
}

Status write_output_file(const std::string& path, std::string_view content) {
  const Result<std::string> target = resolve_output_path(path);
  if (!target) return forward_error(target);
  if (const auto descriptor = find_open_descriptor(*target))
    return write_to_stream(*descriptor, path, content);
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || (!S_ISCHR(status.st_mode) && !S_ISFIFO(status.st_mode)))
    return write_private_file(*target, content, IfExists::kReplace);
  // With O_NONBLOCK, the open of a FIFO without a reader fails instead of blocking.
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (file) fcntl(file.get(), F_SETFL, 0);
  return write_to_stream(file.get(), path, content);
}

Status check_output_file(const std::string& path) {
  const Result<std::string> target = resolve_output_path(path);
  if (!target) return forward_error(target);
  if (const auto descriptor = find_open_descriptor(*target)) {
    const int flags = fcntl(*descriptor, F_GETFL);
    if (flags >= 0 && (flags & O_ACCMODE) != O_RDONLY) return {};
    return make_error(EBADF, "cannot write {}: descriptor {} is not open for writing", path, *descriptor);
  }
  std::filesystem::path written_path = std::filesystem::path(*target).replace_filename(".");
  if (struct stat status{}; stat(path.c_str(), &status) == 0) {
    if (S_ISCHR(status.st_mode) || S_ISFIFO(status.st_mode)) {
      written_path = path;
    } else if (!S_ISREG(status.st_mode)) {
      return make_error(EEXIST, "cannot replace {}: not a regular file", path);
    }
  }
  if (access(written_path.c_str(), W_OK) != 0) return make_system_error("cannot write " + path);
  return {};
}

}  // namespace tgfs
