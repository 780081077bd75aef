#include "provider/exports/log_writers.h"

#include <filesystem>

namespace tgfs {
namespace {

namespace fs = std::filesystem;

fs::path read_target(const fs::path& link) {
  std::error_code error;
  return fs::read_symlink(link, error);
}

fs::path read_path(const Inode& inode) {
  return read_target(fmt::format("/proc/self/fd/{}", inode.get_descriptor()));
}

// A container has the file in another directory. fdinfo has the inode number from Linux 5.14 on.
bool has_file(const fs::path& link, const fs::path& path, const Inode& inode) {
  const fs::path target = read_target(link);
  if (path.empty() || target.filename() != path.filename()) return false;
  if (target == path) return true;
  const std::string text =
      read_file(link.parent_path().parent_path() / "fdinfo" / link.filename()).value_or("");
  return text.find(fmt::format("\nino:\t{}\n", inode.get_status().st_ino)) != std::string::npos;
}

// The link's own mode is the descriptor's access mode.
bool can_write_file(const fs::path& link, const fs::path& path, const Inode& inode) {
  struct stat status {};
  return has_file(link, path, inode) && lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

}  // namespace

bool is_writer_link(const std::string& link, const Inode& inode) {
  return can_write_file(link, read_path(inode), inode);
}

std::optional<std::string> find_writer_link(const Inode& inode) {
  const fs::path path = read_path(inode);
  const fs::directory_iterator end;
  std::error_code error;
  for (fs::directory_iterator process("/proc", error); process != end; process.increment(error)) {
    for (fs::directory_iterator link(process->path() / "fd", error); link != end; link.increment(error)) {
      if (can_write_file(link->path(), path, inode)) return link->path();
    }
  }
  return std::nullopt;
}

}  // namespace tgfs
