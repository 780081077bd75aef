// Whether a process waits for its children, as every wrapper does in some way.
#pragma once

#include "provider/process/identity/process_tree.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// Uses only the system call of `thread_id`, the process's first live thread.
ChildWait read_child_wait(const Process& process, pid_t thread_id);

// Finds the waits that read_child_wait misses: polling, SIGCHLD, a pidfd, or a wait in another thread.
ChildWait find_indirect_child_wait(const Process& process, pid_t thread_id, unwind::Memory& memory);

}  // namespace tgfs::process
