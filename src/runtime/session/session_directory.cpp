#include "runtime/session/session_directory.h"

#include <sys/random.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <thread>

#include "base/common/file_descriptor.h"
#include "runtime/session/host_logs.h"
#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

// A POSIX record lock, because it reports the holder's PID and a forked child does not inherit it.
class RecordLock final : public SessionLock {
 public:
  explicit RecordLock(FileDescriptor file) : file_(std::move(file)) {}

 private:
  FileDescriptor file_;
};

constexpr const char* kLaunchLockName = "launch_lock";
constexpr const char* kMarkerName = ".tgfs-session";  // Has the session's ID.
constexpr size_t kSessionIdSize = 16;
constexpr Duration kLockPollInterval = std::chrono::milliseconds(10);

// Leaves no file, because `tgfs down` also takes it in a directory without a session.
class LaunchLock final : public SessionLock {
 public:
  LaunchLock(std::shared_ptr<const FileDescriptor> directory, FileDescriptor file)
      : directory_(std::move(directory)), file_(std::move(file)) {}
  ~LaunchLock() override {
    if (is_same_file(file_, directory_->get(), kLaunchLockName))
      unlinkat(directory_->get(), kLaunchLockName, 0);
  }

 private:
  std::shared_ptr<const FileDescriptor> directory_;
  FileDescriptor file_;
};

constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

struct flock make_byte_lock(off_t offset) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

std::string get_lock_path(const std::string& directory) { return directory + "/lock"; }

std::optional<pid_t> find_lock_holder(const FileDescriptor& file, struct flock lock = kWholeFileLock) {
  if (!file || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

// Indexed by SavedState.
constexpr std::array kFileNames = {
    "address",      "epoch",      "roster",           "mount_point",  "key_path",        "key",
    "key_grants",   "socket",     "forwarded_socket", "launch_hosts", "launch_workload", "replaced_front_end",
    "peer_removal", "launch_plan"};

std::string get_marker_path(const std::string& directory) { return directory + "/" + kMarkerName; }

bool is_missing(const FileDescriptor& directory, const char* name) {
  struct stat status {};
  return fstatat(directory.get(), name, &status, AT_SYMLINK_NOFOLLOW) != 0 && errno == ENOENT;
}

bool has_current_marker(const std::string& directory) {
  return !read_file(get_marker_path(directory)).value_or("").empty();
}

// The marker of earlier releases is empty, and outlives its session.
bool is_marked_as_used(const SessionDirectory& session) {
  return has_current_marker(session.get_path()) ||
         (access(get_marker_path(session.get_path()).c_str(), F_OK) == 0 &&
          (session.has_state(SavedState::kLaunchRecord) || session.has_state(SavedState::kAddress) ||
           session.has_state(SavedState::kSocket)));
}

// Whether a front end has run here and has not ended its session, even if the marker was deleted.
bool has_front_end_state(const SessionDirectory& session) {
  std::error_code error;
  return session.has_lock_file() && session.has_state(SavedState::kAddress) &&
         session.has_state(SavedState::kEpoch) &&
         std::filesystem::is_socket(session.get_socket_path(), error);
}

bool has_had_session(const SessionDirectory& session) {
  return session.has_lock_file() || access(get_marker_path(session.get_path()).c_str(), F_OK) == 0 ||
         access(session.get_log_path("front_end").c_str(), F_OK) == 0;
}

Status make_foreign_file_error(const SessionDirectory& session, std::string_view name) {
  return make_error(EEXIST, "{} is not a session directory, and a session would remove its file '{}'",
                    session.get_path(), name);
}

// A session replaces and removes these files, so they must not be the user's.
Status check_no_foreign_files(const SessionDirectory& session) {
  // tgfs never writes to this file.
  if (struct stat status{};
      stat(fmt::format("{}/{}", session.get_path(), kLaunchLockName).c_str(), &status) == 0 &&
      status.st_size > 0)
    return make_foreign_file_error(session, kLaunchLockName);
  for (size_t index = 0; index < kFileNames.size(); ++index) {
    const auto state = static_cast<SavedState>(index);
    if (!session.has_state(state)) continue;
    // The first outlives its session, and earlier releases leave the others.
    if ((state == SavedState::kEpoch || state == SavedState::kStepHosts || state == SavedState::kKeyGrants) &&
        has_had_session(session))
      continue;
    // A concurrent `clear_state` removes the file before the marker.
    if (is_marked_as_used(session) || has_front_end_state(session) || !session.has_state(state)) return {};
    return make_foreign_file_error(session, kFileNames.at(index));
  }
  return {};
}

bool is_session_address(std::string_view text) {
  const size_t index = text.find("://");
  return index != std::string_view::npos && text.find('/') > index;
}

// Creates `path` and its missing parents with mode 0700.
Status create_private_directories(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  if (path.has_relative_path()) std::ignore = create_private_directories(path.parent_path());
  if (mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) return {};
  return make_system_error("cannot create session directory " + path.string());
}

}  // namespace

Result<std::string> generate_session_id() {
  uint64_t number = 0;
  if (getentropy(&number, sizeof number) != 0) return make_system_error("getentropy");
  return fmt::format("{:0{}x}", number, kSessionIdSize);
}

std::string resolve_session_path(const std::string& option) {
  const char* variable = secure_getenv("TGFS_SESSION");
  const std::string path = option.empty() && variable != nullptr ? variable : option;
  if (path.empty()) return fmt::format("/tmp/tgfs-{}", geteuid());
  if (is_session_address(path)) return path;
  std::error_code error;
  std::string absolute_path = std::filesystem::absolute(path, error);
  while (absolute_path.size() > 1 && absolute_path.ends_with('/')) absolute_path.pop_back();
  return error ? path : absolute_path;
}

bool is_remote_session(const std::string& path) {
  std::error_code error;
  return is_session_address(path) || std::filesystem::is_regular_file(path, error);
}

bool has_remote_front_end(const std::string& path) {
  const char* name = kFileNames[static_cast<size_t>(SavedState::kForwarded)];
  return is_remote_session(path) || access(fmt::format("{}/{}", path, name).c_str(), F_OK) == 0;
}

Result<SessionDirectory> SessionDirectory::open(const std::string& option) {
  std::string path = resolve_session_path(option);
  if (is_remote_session(path)) {
    return make_error(
        EREMOTE, "{} is not a directory; only the session's user can run this command, on its host", path);
  }
  // Whoever can write to the directory can replace the socket and the key.
  if (const Status checked = check_private_directory(path, "session directory"); !checked)
    return forward_error(checked);
  SessionDirectory session(std::move(path));
  if (const Status checked = check_no_foreign_files(session); !checked) return forward_error(checked);
  return session;
}

Result<SessionDirectory> SessionDirectory::create(const std::string& option) {
  const std::string path = resolve_session_path(option);
  if (is_remote_session(path)) return open(path);
  auto directory = create_private_directories(path).and_then([&] { return open(path); });
  if (!directory) return directory;
  const std::string log_directory = directory->get_log_directory();
  return create_private_directories(log_directory)
      .and_then([&] { return check_private_directory(log_directory, "log directory"); })
      .and_then([&] { return directory; });
}

Result<SessionDirectory> SessionDirectory::open_for_shutdown(const std::string& option) {
  Result<SessionDirectory> session = open(option);
  if (session || session.error().code != EACCES) return session;
  SessionDirectory pinned(resolve_session_path(option));
  if (!*pinned.handle_) return session;
  std::error_code error;
  // Another user's link could lead to another session of this user.
  if (!has_only_trusted_links(pinned.path_)) {
    return make_error(EACCES,
                      "{}\nthe path now leads to {:?}; if that is the session to end, pass it as --session",
                      session.error().message, std::filesystem::canonical(pinned.path_, error).string());
  }
  // Unlike /proc/self, this path also serves a child process.
  pinned.path_ = fmt::format("{}/{}", std::filesystem::canonical("/proc/self/fd", error).string(),
                             pinned.handle_->get());
  if (error || !open(pinned.path_)) return session;
  return pinned;
}

SessionDirectory::SessionDirectory(std::string path)
    : path_(std::move(path)),
      handle_(std::make_shared<FileDescriptor>(::open(path_.c_str(), O_PATH | O_CLOEXEC))),
      opened_session_id_(load_session_id()),
      has_seen_lock_file_(has_lock_file()) {}

std::string SessionDirectory::get_state_path(SavedState state) const {
  return fmt::format("{}/{}", path_, kFileNames.at(static_cast<size_t>(state)));
}

std::string SessionDirectory::find_key_file() const {
  const std::string path = has_state(SavedState::kKey) ? "" : load_state(SavedState::kKeyFile).value_or("");
  return path.empty() ? get_key_path() : path;
}

std::string SessionDirectory::get_log_path(std::string_view name) const {
  return build_log_path(get_log_directory(), name);
}

Result<std::unique_ptr<SessionLock>> SessionDirectory::lock_byte(off_t offset) const {
  const std::string lock_path = get_lock_path(path_);
  FileDescriptor file(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return make_system_error("cannot open " + lock_path);
  has_seen_lock_file_ = true;
  const struct flock lock = make_byte_lock(offset);
  const bool is_locked = fcntl(file.get(), F_SETLK, &lock) == 0;
  if (!is_locked && errno != EAGAIN && errno != EACCES) return make_system_error("cannot lock " + lock_path);
  const std::optional<pid_t> holder = find_lock_holder(file);
  if (is_locked && (!holder || (offset == kFrontEndByte && holder == getppid())))
    return std::make_unique<RecordLock>(std::move(file));
  return make_error(EBUSY, "session {} is already running (front end PID {})", path_,
                    find_front_end_pid().value_or(0));
}

std::optional<pid_t> SessionDirectory::find_front_end_pid() const {
  const FileDescriptor file(::open(get_lock_path(path_).c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<pid_t> pid = find_lock_holder(file, make_byte_lock(kFrontEndByte));
  return pid ? pid : find_lock_holder(file);
}

std::optional<pid_t> SessionDirectory::find_supervisor_pid() const {
  return find_lock_holder(FileDescriptor(::open(get_lock_path(path_).c_str(), O_RDONLY | O_CLOEXEC)),
                          make_byte_lock(kSupervisorByte));
}

bool SessionDirectory::has_lock_file() const { return !is_missing(*handle_, "lock"); }

Result<std::unique_ptr<SessionLock>> SessionDirectory::acquire_launch_lock(Duration timeout) const {
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    FileDescriptor file(
        openat(handle_->get(), kLaunchLockName, O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file && (errno == ENOENT || errno == ESTALE))
      return make_error(EBUSY, "session directory {} was deleted meanwhile", path_);
    const std::string path = fmt::format("{}/{}", path_, kLaunchLockName);
    if (!file) return make_system_error("cannot create " + path);
    if (fcntl(file.get(), F_SETLK, &kWholeFileLock) == 0) {
      // The previous holder may have unlinked the file since the open.
      if (is_same_file(file, handle_->get(), kLaunchLockName))
        return std::make_unique<LaunchLock>(handle_, std::move(file));
    } else if (errno != EAGAIN && errno != EACCES) {
      return make_system_error("cannot lock " + path);
    }
    if (Clock::now() >= deadline) {
      return make_error(EBUSY, "another `tgfs up`, `down` or `remove` (PID {}) is changing the session in {}",
                        find_lock_holder(file).value_or(0), path_);
    }
    std::this_thread::sleep_for(kLockPollInterval);
  }
}

bool SessionDirectory::has_launch_lock_file() const { return !is_missing(*handle_, kLaunchLockName); }

Status SessionDirectory::mark_as_used() const {
  if (!load_session_id().empty()) return {};
  if (!opened_session_id_.empty()) return save_session_id(opened_session_id_);
  return generate_session_id().and_then(std::bind_front(&SessionDirectory::save_session_id, this));
}

std::string SessionDirectory::load_session_id() const {
  std::string text = read_file(get_marker_path(path_)).value_or("");
  text.resize(text.find_first_not_of("0123456789abcdef") == kSessionIdSize ? kSessionIdSize : 0);
  return text;
}

Status SessionDirectory::save_session_id(const std::string& session_id) const {
  if (session_id != opened_session_id_) opened_session_id_ = session_id;
  return write_private_file(get_marker_path(path_), session_id + '\n', IfExists::kReplace);
}

bool SessionDirectory::has_state(SavedState state) const {
  return access(get_state_path(state).c_str(), F_OK) == 0;
}

void SessionDirectory::remove_state(SavedState state) const {
  unlinkat(handle_->get(), kFileNames.at(static_cast<size_t>(state)), 0);
}

Result<std::string> SessionDirectory::load_state(SavedState state) const {
  auto content = read_file(get_state_path(state));
  if (!content && content.error().code == ENOENT) return std::string();
  return content;
}

Status SessionDirectory::save_state(SavedState state, std::string_view content) const {
  if (!is_same_file(*handle_, AT_FDCWD, path_.c_str()))
    return make_error(ENOENT, "session directory {} was deleted or renamed", path_);
  if (Status marked = mark_as_used(); !marked) return marked;
  return write_private_file(get_state_path(state), content, IfExists::kReplace);
}

Status SessionDirectory::append_state(SavedState state, std::string_view content, size_t header_offset,
                                      std::string_view header) const {
  const std::string path = get_state_path(state);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file || lseek(file.get(), 0, SEEK_END) < 0 || !write_all(file.get(), content) ||
      lseek(file.get(), static_cast<off_t>(header_offset), SEEK_SET) < 0 || !write_all(file.get(), header) ||
      fdatasync(file.get()) != 0)
    return make_system_error("cannot append to " + path);
  return {};
}

Result<uint64_t> SessionDirectory::increment_epoch(uint64_t unsaved_epoch) const {
  const auto text = load_state(SavedState::kEpoch);
  if (!text) return forward_error(text);
  uint64_t epoch = 0;
  if (has_state(SavedState::kEpoch) && text->find_first_not_of('\0') == std::string::npos) {
    // A power loss has destroyed the content. The time exceeds the number of all earlier starts.
    epoch = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  } else if (!text->empty() &&
             std::from_chars(text->data(), text->data() + text->size(), epoch).ec != std::errc()) {
    return make_error(EINVAL, "{} does not hold a number", get_state_path(SavedState::kEpoch));
  }
  epoch = std::max(epoch, unsaved_epoch) + 1;
  const Status status = save_state(SavedState::kEpoch, std::to_string(epoch));
  if (!status) return forward_error(status);
  return epoch;
}

void SessionDirectory::clear_state() const {
  clear_state_except_id();
  unlinkat(handle_->get(), kMarkerName, 0);
}

void SessionDirectory::clear_state_except_id() const {
  if (is_missing(*handle_, kMarkerName)) return;
  std::error_code error;
  if (is_same_file(*handle_, AT_FDCWD, path_.c_str())) {
    for (const std::string& directory : {get_gateway_directory(), get_mount_directory()})
      std::filesystem::remove_all(directory, error);
  }
  for (std::filesystem::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::ranges::any_of(kFileNames, std::bind_front(is_temporary_file_name, name)))
      unlinkat(handle_->get(), name.c_str(), 0);
  }
  for (size_t index = 0; index < kFileNames.size(); ++index) {
    if (const auto state = static_cast<SavedState>(index); state != SavedState::kEpoch) remove_state(state);
  }
}

bool SessionDirectory::is_deleted() const {
  // Without the lock file, a command finds the front end only by the socket, which it refuses without the ID.
  if (has_seen_lock_file_ && !has_lock_file() &&
      (is_missing(*handle_, "socket") || is_missing(*handle_, kMarkerName)))
    return true;
  struct stat status {};
  return fstat(handle_->get(), &status) == 0 ? status.st_nlink == 0 : errno == ESTALE;
}

}  // namespace tgfs
