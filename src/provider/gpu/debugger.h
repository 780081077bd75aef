// The running kernel of a process and its frames, from cuda-gdb.
#pragma once

#include "provider/gpu/timed_output.h"

namespace tgfs::gpu {

// Thread-safe.
class KernelDebugger {
 public:
  // Attaches the debugger, which stops the process and its kernels for seconds. Returns one frame a line, the
  // kernel first.
  Result<std::string> read_kernel_stack(pid_t pid, TimePoint deadline);

 private:
  HelperRunner runner_{"cuda-gdb", SIGTERM};  // It detaches on this signal.
};

// `output` is that of the debugger.
Result<std::string> parse_kernel_stack(std::string_view output);

}  // namespace tgfs::gpu
