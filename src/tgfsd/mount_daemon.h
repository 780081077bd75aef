// The process that serves a mount: a client of the front end, with its own timers.
#pragma once

#include "runtime/session/session_directory.h"
#include "tgfsd/options.h"
#include "tgfsd/process_setup.h"

namespace tgfs {

// Serves `options.mount_point` until a signal or an unmount, and if detached until the session ends.
Status run_mount(const DaemonOptions& options, Startup& startup);

// The mount of a front end's `--mount`. It ends with this object, and is killed if this process dies.
class MountProcess {
 public:
  MountProcess() = default;
  MountProcess(const MountProcess&) = delete;
  MountProcess& operator=(const MountProcess&) = delete;
  ~MountProcess();

  // Removes the mount of a crashed predecessor, and mounts `options.mount_point` unless that is empty. The
  // session's socket must be listening. Only the main thread may call this.
  Status start(const DaemonOptions& options, const SessionDirectory& session);
  // Returns true if the process has just been reaped after a crash.
  bool has_crashed();
  // Follows a crash. With `options.should_restart`, the mount stays in place, and its callers wait meanwhile.
  // After an error they get ENOTCONN.
  Status restart();
  // Also for a forked child, which must not keep the mount alive.
  void close_device() { device_store_.reset(); }

 private:
  Status start_process();

  std::vector<std::string> arguments_;
  FileDescriptor device_store_;
  pid_t pid_ = 0;
};

}  // namespace tgfs
