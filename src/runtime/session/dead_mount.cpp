#include "runtime/session/dead_mount.h"

#include <sys/mount.h>
#include <sys/statfs.h>

#include "base/common/child_process.h"

namespace tgfs {

Status remove_dead_mount(const std::string& mount_point) {
  struct statfs status {};
  if (::statfs(mount_point.c_str(), &status) == 0 || (errno != ENOTCONN && errno != ECONNABORTED)) return {};
  if (::umount2(mount_point.c_str(), MNT_DETACH) == 0) return {};
  if (const auto child = start_program({"fusermount3", "-uz", "--", mount_point})) wait_for_child(*child);
  if (::statfs(mount_point.c_str(), &status) == 0) return {};
  return make_error(EBUSY, "cannot detach the dead mount on {}; try `fusermount3 -uz`", mount_point);
}

}  // namespace tgfs
