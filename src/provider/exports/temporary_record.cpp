#include "provider/exports/temporary_record.h"

#include <sys/file.h>

#include <filesystem>

namespace tgfs {
namespace {

std::string get_directory_path() { return fmt::format("/tmp/tgfs-temporary-{}", geteuid()); }

// Opens nothing unless only this user can write to the directory.
FileDescriptor open_directory() {
  FileDescriptor directory(open(get_directory_path().c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_private = directory && fstat(directory.get(), &status) == 0 && status.st_uid == geteuid() &&
                          (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  return is_private ? std::move(directory) : FileDescriptor();
}

}  // namespace

// The last record takes the directory with it.
void remove_temporary_record(const std::string& name) {
  unlinkat(open_directory().get(), name.c_str(), 0);
  rmdir(get_directory_path().c_str());
}

TemporaryRecord::TemporaryRecord(const Inode& directory, std::string name) : name_(std::move(name)) {
  // Another process can remove the empty directory in between.
  constexpr int kMaxAttemptCount = 8;
  for (int count = 0; !file_ && count < kMaxAttemptCount; ++count) {
    mkdir(get_directory_path().c_str(), S_IRWXU);
    file_.reset(openat(open_directory().get(), name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                       S_IRUSR | S_IWUSR));
  }
  std::error_code error;
  const std::string path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get_descriptor()), error);
  std::string_view content = path;
  // An empty record is ignored, so the lock comes first.
  if (file_ && flock(file_.get(), LOCK_EX) == 0) std::ignore = write_all(file_.get(), content);
}

TemporaryRecord::~TemporaryRecord() {
  if (file_) remove_temporary_record(name_);
}

bool has_temporary_records() { return static_cast<bool>(open_directory()); }

void remove_orphaned_files() {
  const FileDescriptor directory = open_directory();
  if (!directory) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_descriptor_path(directory), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const FileDescriptor record(open(entry->path().c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
    if (!name.starts_with(".tgfs-") || !record || flock(record.get(), LOCK_EX | LOCK_NB) != 0) continue;
    const std::string path = read_file(entry->path()).value_or("");
    if (path.starts_with('/') && (unlink(fmt::format("{}/{}", path, name).c_str()) == 0 || errno == ENOENT))
      remove_temporary_record(name);
  }
}

}  // namespace tgfs
