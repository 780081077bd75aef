// A brief ptrace stop of one thread.
#pragma once

#include <sys/user.h>

#include <functional>

#include "provider/process/process.h"

namespace tgfs::process {

// Stops the thread, calls `inspect_thread` and detaches. Uses no signal, so the kernel resumes the thread if
// this process is killed meanwhile. Blocks while the thread is in an uninterruptible sleep, and still
// detaches afterwards.
Status run_with_thread_stopped(const Process& process, pid_t thread_id,
                               const std::function<void(const user_regs_struct&)>& inspect_thread);

// If `error` is the kernel's refusal to trace or examine the thread, returns its cause: EBUSY for another
// tracer, else EPERM. Returns any other error unchanged.
Error explain_trace_error(const Process& process, pid_t thread_id, const Error& error);

}  // namespace tgfs::process
