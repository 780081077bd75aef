#include "runtime/session/mount_table.h"

#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/common/digest.h"
#include "runtime/session/dead_mount.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(15);
constexpr Duration kExitPollInterval = std::chrono::milliseconds(2);
constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

struct MountEntry {
  std::string path;
  std::string mount_point;
  FileDescriptor file;

  // The PID is 0 for a process of another PID namespace.
  std::optional<pid_t> find_holder() const {
    struct flock lock = kWholeFileLock;
    if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
    return lock.l_pid;
  }
};

std::vector<MountEntry> load_entries(const SessionDirectory& session) {
  std::vector<MountEntry> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(session.get_mount_directory(), error), end; entry != end;
       entry.increment(error)) {
    const std::string path = entry->path();
    if (FileDescriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)})
      entries.push_back({path, read_file(path).value_or(""), std::move(file)});
  }
  return entries;
}

Status end_mount(const MountEntry& entry) {
  for (const int number : {SIGTERM, SIGKILL}) {
    const std::optional<pid_t> pid = entry.find_holder();
    // On a shared file system, the holder can be a process of another host.
    if (!pid || read_file(fmt::format("/proc/{}/comm", *pid)) != "tgfsd\n") break;
    for (const int sent_number : {number, SIGCONT}) kill(*pid, sent_number);
    for (const TimePoint deadline = Clock::now() + kExitTimeout;
         entry.find_holder() && Clock::now() < deadline;)
      std::this_thread::sleep_for(kExitPollInterval);
  }
  if (entry.find_holder())
    return make_error(EBUSY, "cannot end the process of the mount on {}", entry.mount_point);
  return remove_dead_mount(entry.mount_point).map([&] { unlink(entry.path.c_str()); });
}

}  // namespace

MountRegistration::MountRegistration(const SessionDirectory& session, const std::string& mount_point) {
  std::error_code error;
  const std::string absolute_path = std::filesystem::absolute(mount_point, error);
  mkdir(session.get_mount_directory().c_str(), S_IRWXU);
  path_ = fmt::format("{}/{:016x}", session.get_mount_directory(), compute_digest(absolute_path).low);
  file_.reset(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file_ && fcntl(file_.get(), F_SETLK, &kWholeFileLock) != 0) file_.reset();
  if (std::string_view text = absolute_path; file_) std::ignore = write_all(file_.get(), text);
}

MountRegistration::~MountRegistration() {
  if (file_ && is_same_file(file_, AT_FDCWD, path_.c_str())) unlink(path_.c_str());
}

std::vector<std::string> list_crashed_mounts(const SessionDirectory& session) {
  const std::string own_mount_point = session.load_state(SavedState::kMountPoint).value_or("");
  std::vector<std::string> mount_points;
  for (const MountEntry& entry : load_entries(session)) {
    if (!entry.find_holder() && !entry.mount_point.empty() &&
        (entry.mount_point == own_mount_point || is_dead_mount(entry.mount_point)) &&
        is_same_file(entry.file, AT_FDCWD, entry.path.c_str()))
      mount_points.push_back(entry.mount_point);
  }
  return mount_points;
}

Status end_mounts(const SessionDirectory& session) {
  Status status;
  for (const MountEntry& entry : load_entries(session)) {
    if (Status ended = end_mount(entry); !ended) status = ended;
  }
  return status;
}

}  // namespace tgfs
