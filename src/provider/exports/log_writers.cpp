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

// The link's own mode is the descriptor's access mode.
bool can_write_path(const fs::path& link, const fs::path& path) {
  struct stat status {};
  return !path.empty() && read_target(link) == path && lstat(link.c_str(), &status) == 0 &&
         (status.st_mode & S_IWUSR) != 0;
}

}  // namespace

bool is_writer_link(const std::string& link, const Inode& inode) {
  return can_write_path(link, read_path(inode));
}

std::optional<std::string> find_writer_link(const Inode& inode) {
  const fs::path path = read_path(inode);
  const fs::directory_iterator end;
  std::error_code error;
  for (fs::directory_iterator process("/proc", error); process != end; process.increment(error)) {
    for (fs::directory_iterator link(process->path() / "fd", error); link != end; link.increment(error)) {
      if (can_write_path(link->path(), path)) return link->path();
    }
  }
  return std::nullopt;
}

}  // namespace tgfs
