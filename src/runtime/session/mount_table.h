// The mounts of a session on this host, however they were started.
//
// Each has a file in the session directory, which its process locks and removes after the unmount. So a file
// without a lock is that of a crashed mount.
#pragma once

#include <string>
#include <vector>

#include "runtime/session/session_directory.h"

namespace tgfs {

// Precedes the mount, and outlives it. On a full file system it records nothing.
class MountRegistration {
 public:
  MountRegistration(const SessionDirectory& session, const std::string& mount_point);
  MountRegistration(const MountRegistration&) = delete;
  MountRegistration& operator=(const MountRegistration&) = delete;
  ~MountRegistration();

 private:
  std::string path_;
  FileDescriptor file_;
};

// Returns the mount points whose process has crashed. One that the user has unmounted since counts only if it
// is the front end's.
std::vector<std::string> list_crashed_mounts(const SessionDirectory& session);

// Ends the process of each mount, and removes the dead mounts. The caller must not serve one.
Status end_mounts(const SessionDirectory& session);

}  // namespace tgfs
