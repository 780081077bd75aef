#include "provider/process/stop_record.h"

#include <sys/stat.h>

#include <csignal>

#include "base/common/digest.h"

namespace tgfs::process {

StopRecord::StopRecord(std::string_view server_id) {
  // A process key is unique only within one boot. TMPDIR is ignored, because a restart may change it.
  const std::string boot_id = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  path_ = fmt::format("/tmp/tgfs-stopped-{}-{:x}", geteuid(),
                      compute_digest(boot_id + std::string(server_id)).low);
}

Result<FileDescriptor> StopRecord::open_file(int flags) const {
  FileDescriptor file(::open(path_.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return make_system_error(path_);
  if (!S_ISREG(status.st_mode) || status.st_uid != geteuid() || status.st_nlink != 1 ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(EPERM, "{} is not a private regular file", path_);
  }
  return file;
}

std::vector<uint64_t> StopRecord::load_keys() const {
  const auto file = open_file(O_RDONLY);
  std::vector<uint64_t> keys;
  uint64_t key = 0;
  while (file && ::read(file->get(), &key, sizeof key) == sizeof key) keys.push_back(key);
  return keys;
}

Status StopRecord::save_keys(std::span<const uint64_t> keys) const {
  const auto file = open_file(O_WRONLY | O_CREAT);
  if (!file) return forward_error(file);
  if (keys.empty()) return unlink(path_.c_str()) == 0 ? Status() : make_system_error(path_);
  // Truncation comes last, so a crash between the two calls loses no key.
  std::string_view bytes(reinterpret_cast<const char*>(keys.data()), keys.size_bytes());
  if (Status status = write_all(file->get(), bytes); !status) return status;
  if (ftruncate(file->get(), static_cast<off_t>(keys.size_bytes())) != 0) return make_system_error(path_);
  return {};
}

std::vector<ProcessPointer> StopRecord::open_processes() const {
  std::vector<ProcessPointer> processes;
  for (const uint64_t key : load_keys()) {
    const auto process = Process::open(extract_pid(key));
    if (process && (*process)->get_key() == key) processes.push_back(*process);
  }
  return processes;
}

void StopRecord::discard(bool should_resume) const {
  if (should_resume) {
    for (const ProcessPointer& process : open_processes()) std::ignore = process->send_signal(SIGCONT);
  }
  std::ignore = save_keys({});
}

}  // namespace tgfs::process
