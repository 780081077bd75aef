// Consistent snapshots of threads, taken without changing what the threads do.
#pragma once

#include <functional>
#include <span>

#include "provider/arch/user_registers.h"
#include "provider/process/capture/stack_copy.h"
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

// Copies further state of a thread from the process's memory. Runs on the caller's thread while the target
// thread is stopped or asleep, so it must be brief; the other threads may keep running. It may run several
// times for one thread: the last run is the one that is consistent with the returned stack.
using SnapshotHook = std::function<void(const ThreadSnapshot&)>;

struct SnapshotTask {
  const Process* process = nullptr;
  pid_t thread_id = 0;
  std::optional<StackCopy> stack;  // Empty if only the registers are needed.
  const SnapshotHook* hook = nullptr;
  // Also stops a sleeping thread, if that does not change its system call.
  bool needs_all_registers = false;
  bool needs_vector_registers = false;

  // The results.
  Status status;
  ThreadSnapshot snapshot;
  std::optional<arch::UserRegisters> user_registers;  // Empty if the thread was not stopped.
  char state = 0;                                     // The thread's letter in `ps`.

  // Of the earlier attempts.
  size_t refusal_count = 0;
  bool was_running = false;
  std::optional<uint64_t> sleep_count;

  // Whether `needs_all_registers` would give more registers than the last snapshot has.
  bool can_get_all_registers() const;
};

// Takes the snapshots of all tasks. The running threads are stopped together.
void take_snapshots(std::span<SnapshotTask* const> tasks);

}  // namespace tgfs::process
