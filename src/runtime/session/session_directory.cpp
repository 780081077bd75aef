#include "runtime/session/session_directory.h"

#include <sys/stat.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <filesystem>

#include "base/common/file_descriptor.h"
#include "runtime/session/host_logs.h"
#include "runtime/session/private_file.h"

namespace tgfs {
namespace {

// A POSIX record lock, because it reports the holder's PID and a forked child does not inherit it.
class RecordLock final : public SessionLock {
 public:
  explicit RecordLock(FileDescriptor file) : file_(std::move(file)) {}

 private:
  FileDescriptor file_;
};

constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::string get_lock_path(const std::string& directory) { return directory + "/lock"; }

std::string get_state_path(const std::string& directory, SavedState state) {
  constexpr std::array kFileNames = {"address",     "epoch",         "roster",
                                     "mount_point", "removed_nodes", "key_path"};
  return fmt::format("{}/{}", directory, kFileNames.at(static_cast<size_t>(state)));
}

std::string get_marker_path(const std::string& directory) { return directory + "/.tgfs-session"; }

// A session replaces and removes these files, so they must not be the user's.
Status check_no_foreign_files(const std::string& directory) {
  for (const char* name : {"address", "key", "mount_point", "roster", "socket"}) {
    if (access(fmt::format("{}/{}", directory, name).c_str(), F_OK) != 0) continue;
    if (access(get_marker_path(directory).c_str(), F_OK) == 0) return {};
    return make_error(EEXIST, "{} is not a session directory, and a session would remove its file '{}'",
                      directory, name);
  }
  return {};
}

// `read_status` is stat or lstat.
Result<struct stat> get_owned_status(const std::string& path, int (*read_status)(const char*, struct stat*)) {
  struct stat status {};
  if (read_status(path.c_str(), &status) != 0) return make_system_error("session directory " + path);
  if (status.st_uid != geteuid()) {
    return make_error(EACCES, "session directory {} belongs to another user (UID {})", path, status.st_uid);
  }
  return status;
}

}  // namespace

std::string resolve_session_path(const std::string& option) {
  const char* variable = secure_getenv("TGFS_SESSION");
  const std::string path = option.empty() && variable != nullptr ? variable : option;
  if (path.empty()) return fmt::format("/tmp/tgfs-{}", geteuid());
  std::error_code error;
  std::string absolute_path = std::filesystem::absolute(path, error);
  while (absolute_path.size() > 1 && absolute_path.ends_with('/')) absolute_path.pop_back();
  return error ? path : absolute_path;
}

Result<SessionDirectory> SessionDirectory::open(const std::string& option) {
  std::string path = resolve_session_path(option);
  // The owner of a symbolic link could redirect it later.
  if (const auto link_status = get_owned_status(path, lstat); !link_status) return forward_error(link_status);
  const auto status = get_owned_status(path, stat);
  if (!status) return forward_error(status);
  if (!S_ISDIR(status->st_mode)) return make_error(ENOTDIR, "session directory {} is not a directory", path);
  // Whoever can write to the directory can replace the socket and the key. The mode's group bits also bound
  // an ACL.
  if ((status->st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(
        EACCES,
        "session directory {0} has mode {1:04o}, which lets other users write to it; name a new "
        "directory, such as {0}/tgfs",
        path, status->st_mode & ALLPERMS);
  }
  if (const Status checked = check_no_foreign_files(path); !checked) return forward_error(checked);
  return SessionDirectory(std::move(path));
}

Result<SessionDirectory> SessionDirectory::create(const std::string& option) {
  const std::string path = resolve_session_path(option);
  std::error_code ignored;  // mkdir reports the cause.
  std::filesystem::create_directories(std::filesystem::path(path).parent_path(), ignored);
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("cannot create session directory " + path);
  }
  auto directory = open(path);
  if (!directory) return directory;
  if (mkdir(directory->get_log_directory().c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("cannot create " + directory->get_log_directory());
  }
  return write_private_file(get_marker_path(path), "", IfExists::kKeep).and_then([&] { return directory; });
}

SessionDirectory::SessionDirectory(std::string path)
    : path_(std::move(path)),
      handle_(std::make_shared<FileDescriptor>(::open(path_.c_str(), O_PATH | O_CLOEXEC))) {}

std::string SessionDirectory::get_log_path(std::string_view name) const {
  return build_log_path(get_log_directory(), name);
}

Result<std::unique_ptr<SessionLock>> SessionDirectory::acquire_lock() const {
  const std::string lock_path = get_lock_path(path_);
  FileDescriptor file(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return make_system_error("cannot open " + lock_path);
  if (fcntl(file.get(), F_SETLK, &kWholeFileLock) == 0) return std::make_unique<RecordLock>(std::move(file));
  if (errno != EAGAIN && errno != EACCES) return make_system_error("cannot lock " + lock_path);
  return make_error(EBUSY, "session {} is already running (front end PID {})", path_,
                    find_front_end_pid().value_or(0));
}

std::optional<pid_t> SessionDirectory::find_front_end_pid() const {
  const FileDescriptor file(::open(get_lock_path(path_).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = kWholeFileLock;
  if (!file || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

Result<std::string> SessionDirectory::load_state(SavedState state) const {
  auto content = read_file(get_state_path(path_, state));
  if (!content && content.error().code == ENOENT) return std::string();
  return content;
}

Status SessionDirectory::save_state(SavedState state, std::string_view content) const {
  return write_private_file(get_state_path(path_, state), content, IfExists::kReplace);
}

Status SessionDirectory::append_state(SavedState state, std::string_view content) const {
  const std::string path = get_state_path(path_, state);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file || !write_all(file.get(), content)) return make_system_error("cannot append to " + path);
  return {};
}

Result<uint64_t> SessionDirectory::increment_epoch() const {
  const auto text = load_state(SavedState::kEpoch);
  if (!text) return forward_error(text);
  uint64_t epoch = 0;
  if (!text->empty() && std::from_chars(text->data(), text->data() + text->size(), epoch).ec != std::errc()) {
    return make_error(EINVAL, "{} does not hold a number", get_state_path(path_, SavedState::kEpoch));
  }
  const Status status = save_state(SavedState::kEpoch, std::to_string(++epoch));
  if (!status) return forward_error(status);
  return epoch;
}

void SessionDirectory::clear_state() const {
  for (const SavedState state : {SavedState::kAddress, SavedState::kRoster, SavedState::kMountPoint,
                                 SavedState::kRemovedNodes, SavedState::kKeyFile}) {
    unlink(get_state_path(path_, state).c_str());
  }
  unlink(get_key_path().c_str());
}

bool SessionDirectory::is_deleted() const {
  struct stat status {};
  return fstat(handle_->get(), &status) == 0 ? status.st_nlink == 0 : errno == ESTALE;
}

}  // namespace tgfs
