// Capture of the stacks or registers of a process's threads, without changing what the process does.
#pragma once

#include <sys/user.h>

#include "provider/process/capture/address_space.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

// A thread at one instant.
struct ThreadSnapshot {
  pid_t thread_id = 0;
  unwind::Registers registers;             // Only those of `blocked_context` if the thread was not stopped.
  std::optional<uint64_t> thread_pointer;  // Known only if the thread was stopped.
  std::optional<BlockedContext> blocked_context;  // Empty if the thread was running.
  std::vector<uint64_t> vector_registers;         // Only with CaptureOptions::keeps_registers, if stopped.
};

struct CapturedThread {
  size_t index = 0;  // In Process::list_threads.
  ThreadSnapshot snapshot;
  unwind::Stack stack;
};

// Copies further state of a thread from the process's memory. Runs on the caller's thread while the target
// thread is stopped or asleep, so it must be brief; the other threads keep running. It may run several times
// for one thread: the last run is the one that is consistent with the returned stack.
using SnapshotHook = std::function<void(const ThreadSnapshot&)>;

enum class ThreadSelection : uint8_t { kMain, kAll };

struct CaptureOptions {
  // Captures only this thread, whatever the selection. If it sleeps in a call that the kernel resumes
  // exactly, it is stopped, so that all its registers are known.
  std::optional<pid_t> thread_id;
  bool keeps_registers = false;  // Those of each frame, and the vector registers.
};

// Works as long as any thread of `process` is alive.
Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules);

// Returns at least one thread. Omits the threads that have exited.
Result<std::vector<CapturedThread>> capture_threads(const Process& process, AddressSpace& address_space,
                                                    ThreadSelection selection, const SnapshotHook& hook = {},
                                                    const CaptureOptions& options = {});

Result<user_regs_struct> capture_registers(const Process& process, pid_t thread_id);

}  // namespace tgfs::process
