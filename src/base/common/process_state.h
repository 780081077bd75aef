// The state of another process of this host, from /proc.
#pragma once

#include <sys/types.h>

namespace tgfs {

// By a signal or a debugger. Returns false if the process is not visible.
bool is_process_stopped(pid_t pid);
// Returns false if that is unknown.
bool has_process_exited(pid_t pid);

}  // namespace tgfs
