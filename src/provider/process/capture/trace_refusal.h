// The causes for which the kernel refuses to trace a thread.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// If `error` is the kernel's refusal to trace or examine the thread, returns its cause: EBUSY for another
// tracer, else EPERM. Returns any other error unchanged.
Error explain_trace_error(const Process& process, pid_t thread_id, const Error& error);

// Returns kernel.yama.ptrace_scope, or 0 if the kernel has no Yama.
uint64_t read_ptrace_scope();

// A process may trace its descendants, and those that have named it or its ancestor with PR_SET_PTRACER.
inline constexpr uint64_t kRelationalPtraceScope = 1;
// Only this scope also restricts root, and only a reboot lowers it.
inline constexpr uint64_t kNoAttachPtraceScope = 3;

// Returns the effect of a nonzero `scope`, and its remedy.
std::string explain_ptrace_scope(uint64_t scope);

}  // namespace tgfs::process
