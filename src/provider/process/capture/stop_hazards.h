// Whether a ptrace stop of one thread would change what its process does.
#pragma once

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

// A tracer can pass these on to the main thread, since their `si_code` shows whether they were sent to the
// process.
inline constexpr uint64_t kRedirectableSignals =
    get_signal_bit(SIGHUP) | get_signal_bit(SIGINT) | get_signal_bit(SIGQUIT) | get_signal_bit(SIGTERM) |
    get_signal_bit(SIGUSR1) | get_signal_bit(SIGUSR2) | get_signal_bit(SIGXCPU) | get_signal_bit(SIGWINCH);

// Whether the process has a handler for one of `signals`, a mask, that `thread` would get. During a stop of
// the main thread, Linux gives such a signal to another thread that does not block it.
bool may_divert_signal(const Process& process, pid_t thread_id, const ThreadStatus& thread, uint64_t signals);

// Whether the sleep in `context` continues after a stop, and still ends for each signal that would end it.
// Requires a call that is_exactly_resumable. `redirected_signals` are not diverted.
bool can_interrupt_sleep(const Process& process, pid_t thread_id, const ThreadStatus& thread,
                         const BlockedContext& context, uint64_t redirected_signals = 0);

// Returns the threads that can get one of kRedirectableSignals in place of the main thread. Returns none if
// a redirection from them is impossible or unsafe.
std::vector<pid_t> list_redirecting_threads(const Process& process, const ThreadStatus& main_thread);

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
