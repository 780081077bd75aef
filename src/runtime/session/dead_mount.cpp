#include "runtime/session/dead_mount.h"

#include <sys/mount.h>
#include <sys/statfs.h>

#include <filesystem>

#include "base/common/child_process.h"

namespace tgfs {

bool is_dead_mount(const std::string& mount_point) {
  struct statfs status {};
  return ::statfs(mount_point.c_str(), &status) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

Status remove_dead_mount(const std::string& mount_point) {
  if (!is_dead_mount(mount_point)) return {};
  if (::umount2(mount_point.c_str(), MNT_DETACH) == 0) return {};
  if (const auto child = start_program({"fusermount3", "-uz", "--", mount_point})) wait_for_child(*child);
  if (struct statfs status{}; ::statfs(mount_point.c_str(), &status) == 0) return {};
  return make_error(EBUSY, "cannot detach the dead mount on {}; try `fusermount3 -uz`", mount_point);
}

Status check_mount_point(const std::string& mount_point, const std::string& session_path) {
  if (mount_point.empty()) return {};
  const auto resolve_path = [](const std::string& path) {
    std::error_code error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    const std::filesystem::path real_path = std::filesystem::weakly_canonical(absolute_path, error);
    return ((error ? absolute_path.lexically_normal() : real_path) / "").string();
  };
  if (!resolve_path(session_path).starts_with(resolve_path(mount_point))) return {};
  return make_error(EINVAL, "--mount {} would hide the session directory {}", mount_point, session_path);
}

}  // namespace tgfs
