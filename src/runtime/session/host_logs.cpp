#include "runtime/session/host_logs.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace tgfs {

std::string get_host_log_directory() { return fmt::format("/tmp/tgfs-logs-{}", geteuid()); }

Status create_host_log_directory() {
  const std::string path = get_host_log_directory();
  struct stat status {};
  if ((mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) || lstat(path.c_str(), &status) != 0)
    return make_system_error("cannot create " + path);
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return make_error(EACCES, "{} is not a private directory of this user", path);
  return {};
}

std::string build_log_path(std::string_view directory, std::string_view name) {
  // libtgfs.so can't call Abseil, whose archives are not position-independent.
  std::string file_name(name);
  std::ranges::replace(file_name, '/', '_');
  return fmt::format("{}/{}.log", directory, file_name);
}

}  // namespace tgfs
