// Whether a ptrace stop of one thread would change what its process does.
#pragma once

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

// Whether the process has a handler for one of `signals`, a mask, that `thread` would get. During a stop of
// the main thread, Linux gives such a signal to another thread that does not block it.
bool may_divert_signal(const Process& process, pid_t thread_id, const ThreadStatus& thread, uint64_t signals);

// Whether the sleep in `context` continues after a stop, and still ends for each signal that would end it.
// Requires a call that is_exactly_resumable.
bool can_interrupt_sleep(const Process& process, pid_t thread_id, const ThreadStatus& thread,
                         const BlockedContext& context);

// Returns the descendants of `pids` that are not stopped or traced, parents first. Does not block.
std::vector<ProcessPointer> list_untraced_descendants(std::vector<pid_t> pids);

}  // namespace tgfs::process
