// A brief ptrace stop of several threads at once.
#pragma once

#include <functional>
#include <span>

#include "provider/arch/user_registers.h"
#include "provider/process/capture/stop_trigger.h"

namespace tgfs::process {

// The name of the threads that trace. Their stops end within moments.
inline constexpr const char* kTracerThreadName = "tgfs-tracer";

struct TraceTarget {
  const Process* process = nullptr;
  pid_t thread_id = 0;
  StopTrigger trigger;
  bool needs_vector_registers = false;

  // Set before the thread is inspected.
  arch::UserRegisters registers{};
  std::vector<uint64_t> vector_registers;
  // Whether the thread stayed stopped for a whole inspection. If not, it has slept, exited, or changed in
  // another way, or the kernel has refused with `error_code`.
  bool was_inspected = false;
  int error_code = 0;
};

// Stops the threads, calls `inspect_thread` with the index of each one that has stopped, and resumes them.
//
// Another thread is the tracer, so no target stays stopped if `inspect_thread` blocks. The kernel resumes the
// targets if this process is killed.
void run_with_threads_stopped(std::span<TraceTarget> targets,
                              const std::function<void(size_t)>& inspect_thread);

}  // namespace tgfs::process
