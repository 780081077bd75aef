// The rank that a Python framework holds in its memory, for a job whose variables state none.
#pragma once

#include "provider/process/capture/remote_memory.h"
#include "provider/process/identity/loader_state.h"

namespace tgfs::process {

// Each returns the variables that would state the rank, in the format of /proc/PID/environ, or an empty
// string before the framework's initialization. The process runs meanwhile.

// After `jax.distributed.initialize`.
std::string read_jax_variables(RemoteMemory& memory, const LoaderState& loader);
// After `torch.distributed.init_process_group`. The result lacks the address of the job.
std::string read_torch_variables(RemoteMemory& memory, const LoaderState& loader);

}  // namespace tgfs::process
