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

// Whether `link`, of a descriptor, names a device whose read never sleeps, but ends at a signal after each
// page.
bool is_memory_device(std::string_view link);

// Linux queues even an ignored signal for a traced thread, and wakes another thread for it. Returns whether
// one of `signals`, a mask, would end the current call of the thread `thread_id` in that way.
bool would_end_call(const Process& process, pid_t thread_id, const ThreadStatus& thread, uint64_t signals);

// Whether a thread sleeps in a call that sends data.
bool has_blocked_write(const Process& process);

// Whether a live child of the process has started within `max_age`.
bool has_young_child(const Process& process, Duration max_age);

}  // namespace tgfs::process
