// Capture of the stacks or registers of a process's threads, without changing what the process does.
#pragma once

#include "provider/process/capture/address_space.h"
#include "provider/process/capture/thread_snapshot.h"

namespace tgfs::process {

struct CapturedThread {
  size_t index = 0;  // In Process::list_threads.
  ThreadSnapshot snapshot;
  unwind::Stack stack;
};

enum class ThreadSelection : uint8_t { kMain, kAll };

struct CaptureOptions {
  // Captures only this thread, whatever the selection. If it sleeps in a call that the kernel resumes
  // exactly, it is stopped, so that all its registers are known.
  std::optional<pid_t> thread_id;
  bool keeps_registers = false;  // Those of each frame, and the vector registers.
};

// Works as long as any thread of `process` is alive.
Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules);

// At least one thread. The threads that have exited are omitted. ESRCH can also mean that an execve has
// replaced the address space.
using CaptureResult = Result<std::vector<CapturedThread>>;

struct CaptureRequest {
  const Process* process = nullptr;
  AddressSpace* address_space = nullptr;
  ThreadSelection selection = ThreadSelection::kMain;
  SnapshotHook hook;
  CaptureOptions options;
};

// Stops the running threads of all requests together, and unwinds after they run again.
std::vector<CaptureResult> capture_processes(std::span<const CaptureRequest> requests);

CaptureResult capture_threads(const Process& process, AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook = {}, const CaptureOptions& options = {});

// Returns only the registers that /proc shows if a stop would change the thread's system call.
Result<std::vector<arch::NamedRegister>> capture_registers(const Process& process, pid_t thread_id);

}  // namespace tgfs::process
