// The causes for which the kernel refuses to trace a thread.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// If `error` is the kernel's refusal to trace or examine the thread, returns its cause: EBUSY for another
// tracer, else EPERM. Returns any other error unchanged.
Error explain_trace_error(const Process& process, pid_t thread_id, const Error& error);

}  // namespace tgfs::process
