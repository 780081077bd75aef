// With a timeout, Python's `subprocess` polls for its child between sleeps, so no system call shows the wait.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// Whether the main thread of the CPython process is in a function of `subprocess` that waits for a child.
bool is_waiting_in_subprocess_module(const Process& process);

}  // namespace tgfs::process
