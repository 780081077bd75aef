// The timeouts of the system calls that fail with EINTR instead of continuing after a signal.
#pragma once

#include "provider/arch/user_registers.h"
#include "provider/process/process.h"

namespace tgfs::process {

struct CallTimeout {
  Duration duration;
  int64_t result = 0;  // Of the call, when it times out.
};

// For the tracer of the stopped thread `thread_id` of process `pid`, and allocates no memory. Returns nothing
// if `call` has no timeout, or an unknown one: that of a socket needs pidfd_getfd.
std::optional<CallTimeout> read_call_timeout(pid_t pid, pid_t thread_id, const arch::SystemCall& call);

}  // namespace tgfs::process
