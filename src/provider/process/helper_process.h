// Work that must continue while the node server is paused or exiting.
#pragma once

#include <absl/functional/function_ref.h>

namespace tgfs::process {

// Runs `function` in a child process, which no signal to this process or its group stops, and waits for its
// exit. Continues it after each stop. The child shares the memory and the descriptors, and takes over the
// calling thread's name and thread-local variables. It starts with all signals blocked, and gets
// `parent_death_signal` when the calling thread exits. SIGKILL can end it at any instruction, and it must not
// wait for a paused parent: it may take no mutex, which excludes `malloc`. Returns 0, or the errno of
// `clone`.
int run_in_helper_process(absl::FunctionRef<void()> function, int parent_death_signal);

}  // namespace tgfs::process
