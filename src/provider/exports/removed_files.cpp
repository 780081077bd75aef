#include "provider/exports/removed_files.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>

#include "base/common/event_log.h"
#include "base/common/host_id.h"
#include "provider/exports/local_mounts.h"

namespace tgfs {
namespace {

constexpr off_t kMaxKeptBytes = off_t{64} << 20;
constexpr std::chrono::hours kMinRetention(24);

std::string get_store_name() { return fmt::format(".tgfs-removed-{}", geteuid()); }

std::string format_date(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

// Opens nothing unless the directory belongs to this user.
FileDescriptor open_own_directory(int parent_descriptor, const std::string& name) {
  FileDescriptor directory(
      openat(parent_descriptor, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_own = directory && fstat(directory.get(), &status) == 0 && status.st_uid == geteuid();
  return is_own ? std::move(directory) : FileDescriptor();
}

void remove_dates_before(const FileDescriptor& store, const std::string& date) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_descriptor_path(store), error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string() < date) std::filesystem::remove_all(entry->path(), error);
  }
}

// The first use on each date removes the expired files.
FileDescriptor open_date_directory(int parent_descriptor) {
  mkdirat(parent_descriptor, get_store_name().c_str(), S_IRWXU);
  const FileDescriptor store = open_own_directory(parent_descriptor, get_store_name());
  const auto now = std::chrono::system_clock::now();
  if (mkdirat(store.get(), format_date(now).c_str(), S_IRWXU) == 0)
    remove_dates_before(store, format_date(now - kMinRetention));
  return open_own_directory(store.get(), format_date(now));
}

}  // namespace

bool must_keep_file(const Location& file, uint64_t mount_host_id) {
  const struct stat& status = file.inode->get_status();
  if (!S_ISREG(status.st_mode) || status.st_size == 0) return false;
  for (const Location* parent = file.parent.get(); parent != nullptr; parent = parent->parent.get()) {
    if (parent->name == get_store_name()) return false;
  }
  return mount_host_id == get_host_id() || may_be_shared(get_mount_kind(file.inode->get_descriptor()));
}

Status check_kept_size(const Location& file) {
  const off_t size = file.inode->get_status().st_size;
  if (size <= kMaxKeptBytes) return {};
  return make_error(EPERM,
                    "'{}' may be the caller's source by a local path, and has {} bytes, of which a removal "
                    "on the mount keeps at most {}; use `tgfs rm`",
                    file.name, size, kMaxKeptBytes);
}

Status keep_file(const Location& directory, const std::string& name) {
  uint64_t random_number = 0;  // Nodes on different hosts may share the store.
  if (getentropy(&random_number, sizeof random_number) != 0) return make_system_error("getentropy");
  const std::string kept_name = fmt::format("{}.{:016x}", name.substr(0, 200), random_number);
  const Location* root = &directory;
  while (root->parent) root = root->parent.get();
  const FileDescriptor temporary_directory(open("/tmp", O_PATH | O_DIRECTORY | O_CLOEXEC));
  const int descriptor = directory.inode->get_descriptor();
  for (const int parent_descriptor : {temporary_directory.get(), root->inode->get_descriptor()}) {
    struct stat status {};
    if (fstat(parent_descriptor, &status) != 0 || status.st_dev != directory.inode->get_status().st_dev)
      continue;
    const FileDescriptor date_directory = open_date_directory(parent_descriptor);
    if (renameat(descriptor, name.c_str(), date_directory.get(), kept_name.c_str()) == 0) {
      std::error_code error;
      log_event("kept the removed file '{}' as {}/{}", name,
                std::filesystem::read_symlink(get_descriptor_path(date_directory), error).string(),
                kept_name);
      return {};
    }
    if (errno == ENOENT && fstat(date_directory.get(), &status) == 0 && status.st_nlink > 0)
      return make_error(ENOENT, "'{}' does not exist", name);
  }
  return make_error(EPERM,
                    "'{}' may be the caller's source by a local path, and cannot be moved to {} in /tmp or "
                    "in the export's root; use `tgfs rm`",
                    name, get_store_name());
}

}  // namespace tgfs
