#include "runtime/session/dead_mount.h"

#include <spawn.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

namespace tgfs {

Status remove_dead_mount(const std::string& mount_point) {
  struct statfs status {};
  if (::statfs(mount_point.c_str(), &status) == 0 || (errno != ENOTCONN && errno != ECONNABORTED)) return {};
  if (::umount2(mount_point.c_str(), MNT_DETACH) == 0) return {};
  const std::array<const char*, 5> arguments{"fusermount3", "-uz", "--", mount_point.c_str(), nullptr};
  pid_t child = 0;
  if (::posix_spawnp(&child, arguments[0], nullptr, nullptr, const_cast<char**>(arguments.data()), environ) ==
      0) {
    ::waitpid(child, nullptr, 0);
  }
  if (::statfs(mount_point.c_str(), &status) == 0) return {};
  return make_error(EBUSY, "cannot detach the dead mount on {}; try `fusermount3 -uz`", mount_point);
}

}  // namespace tgfs
