// What /proc tells about a thread without stopping it.
#pragma once

#include "provider/process/process.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

struct ThreadStatus {
  char state = 0;
  pid_t tracer_id = 0;
  uint64_t context_switch_count = 0;

  bool operator==(const ThreadStatus&) const = default;
  bool has_exited() const { return state == 'Z' || state == 'X'; }
};

Result<ThreadStatus> read_thread_status(const Process& process, pid_t thread_id);

// From /proc/PID/syscall.
struct BlockedContext {
  std::optional<uint64_t> system_call;
  unwind::Registers registers;  // The stack pointer, the instruction pointer and the system call's arguments.

  bool operator==(const BlockedContext&) const = default;
};

// Returns nothing if the thread is running.
std::optional<BlockedContext> read_blocked_context(const Process& process, pid_t thread_id);

// Returns EDEADLK if the thread is blocked on a descriptor of a tgfs mount: it may be waiting for the
// operation that is examining it, and handles no signal before that operation's reply.
Status check_not_waiting_for_mount(const Process& process, const std::optional<BlockedContext>& context);

// Whether the thread is in a sleep that a signal or a tracer cannot end.
bool is_uninterruptible(const Process& process, pid_t thread_id, const ThreadStatus& status);

}  // namespace tgfs::process
