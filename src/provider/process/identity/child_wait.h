// Whether a process waits for its children, as every wrapper does in some way.
#pragma once

#include "provider/process/identity/process_tree.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// `thread_id` is the process's first live thread. `info` has its `stat` and `library`. `memory` is null if
// Yama denies it. Updates `info.long_wait_digest`.
ChildWait read_child_wait(const Process& process, pid_t thread_id, ProcessInfo& info, unwind::Memory* memory);

}  // namespace tgfs::process
