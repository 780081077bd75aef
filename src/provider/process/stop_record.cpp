#include "provider/process/stop_record.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/common/digest.h"
#include "provider/process/stop_hold.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kResumedFlag = uint64_t{1} << 63U;

std::string get_path_prefix() { return fmt::format("/tmp/tgfs-stopped-{}-", geteuid()); }

}  // namespace

StopRecord::StopRecord(std::string_view server_id) {
  // A process key is unique only within one boot. TMPDIR is ignored, because a restart may change it.
  const std::string boot_id = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  path_ = fmt::format("{}{:x}", get_path_prefix(), compute_digest(boot_id + std::string(server_id)).low);
}

FileDescriptor StopRecord::open_file(int flags) const {
  FileDescriptor file(::open(path_.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_private = file && fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                          status.st_uid == geteuid() && status.st_nlink == 1 &&
                          (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  if (file && !is_private) errno = EACCES;
  return is_private ? std::move(file) : FileDescriptor();
}

std::set<uint64_t> StopRecord::load_keys() const {
  const FileDescriptor file = open_file(O_RDONLY);
  std::set<uint64_t> keys;
  for (uint64_t entry = 0; ::read(file.get(), &entry, sizeof entry) == sizeof entry;) {
    keys.erase(entry & ~kResumedFlag);
    if ((entry & kResumedFlag) == 0) keys.insert(entry);
  }
  return keys;
}

bool StopRecord::is_in_other_record(uint64_t key) const {
  const std::string prefix = get_path_prefix();
  StopRecord other = *this;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/tmp", error), end; entry != end; entry.increment(error)) {
    other.path_ = entry->path();
    if (other.path_ != path_ && other.path_.starts_with(prefix) && other.load_keys().contains(key))
      return true;
  }
  return false;
}

Status StopRecord::save_key(uint64_t key, bool is_stopped) const {
  const uint64_t entry = is_stopped ? key : key | kResumedFlag;
  const FileDescriptor file = open_file(O_WRONLY | O_CREAT | O_APPEND);
  if (file && ::write(file.get(), &entry, sizeof entry) == sizeof entry) return {};
  return make_system_error("'stop' needs a record, unlike 'stop_for': cannot write " + path_);
}

void StopRecord::discard(bool should_resume) const {
  for (const uint64_t key : should_resume ? load_keys() : std::set<uint64_t>()) {
    const auto hold = Process::reopen(key).and_then([](const ProcessPointer& process) {
      return StopHold::create(process, StopHold::Origin::kExistingStop, kNever);
    });
    if (!hold) continue;
    const auto state_lock = lock_stop_state((*hold)->get_process());
    (*hold)->end_hold();
  }
  if (open_file(O_RDONLY)) unlink(path_.c_str());
}

}  // namespace tgfs::process
