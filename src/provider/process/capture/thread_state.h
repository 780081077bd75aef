// What /proc tells about a thread without stopping it.
#pragma once

#include "provider/process/process.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

constexpr uint64_t get_signal_bit(int number) { return uint64_t{1} << (number - 1); }

struct ThreadStatus {
  char state = 0;
  pid_t tracer_id = 0;
  uint64_t thread_count = 0;  // Of the process.
  uint64_t sleep_count = 0;
  uint64_t preemption_count = 0;
  uint64_t pending_signals = 0;         // For this thread.
  uint64_t shared_pending_signals = 0;  // For any thread of the process.
  uint64_t blocked_signals = 0;
  uint64_t ignored_signals = 0;
  uint64_t caught_signals = 0;
  bool has_tgfs_name = false;
  bool has_seccomp_filter = false;

  bool operator==(const ThreadStatus&) const = default;
  bool has_exited() const { return state == 'Z' || state == 'X'; }
  // The signals without an effect, whether by SIG_IGN or by default. Linux queues them only for a traced
  // thread.
  uint64_t get_discarded_signals() const;
};

Result<ThreadStatus> read_thread_status(const Process& process, pid_t thread_id);
// The same without a mutex, as a forked child requires.
Result<ThreadStatus> read_thread_status_without_mutex(const Process& process, pid_t thread_id);
// For a tracer, which pins the IDs of its threads. Takes no mutex and allocates no memory. Nor do
// read_blocked_context, read_restarted_call and is_in_context.
std::optional<ThreadStatus> read_tracee_status(pid_t thread_id);

// Returns the prefix of the process's files that describe its memory: an empty string, or `task/TID/` once
// the main thread has exited.
std::string find_memory_directory(const Process& process);

// Both are 0 for a thread that has exited.
struct SchedulerCounters {
  std::chrono::nanoseconds cpu_time{};  // Advances at each scheduler tick at least.
  // How often the thread was given a CPU. Grows before it executes anything. 0 in a kernel that keeps no
  // scheduler statistics.
  uint64_t run_count = 0;

  bool operator==(const SchedulerCounters&) const = default;
};

SchedulerCounters read_scheduler_counters(const Process& process, pid_t thread_id,
                                          PolledFile* file = nullptr);
inline std::chrono::nanoseconds read_thread_cpu_time(const Process& process, pid_t thread_id) {
  return read_scheduler_counters(process, thread_id).cpu_time;
}

// From /proc/PID/syscall.
struct BlockedContext {
  std::optional<uint64_t> system_call;
  unwind::Registers registers;  // The stack pointer, the instruction pointer and the system call's arguments.

  bool operator==(const BlockedContext&) const = default;
};

// Returns nothing if the thread is running. With `polling_time`, spins for that long until the thread sleeps.
std::optional<BlockedContext> read_blocked_context(const Process& process, pid_t thread_id,
                                                   Duration polling_time = {});

// For a thread in restart_syscall, returns the call that it continues, or nothing if the kernel does not name
// the function in which the thread sleeps.
std::optional<uint64_t> read_restarted_call(const Process& process, pid_t thread_id,
                                            const BlockedContext& context);

// An empty `context` stands for a running thread. False if the thread has exited.
bool is_in_context(const Process& process, pid_t thread_id, const std::optional<BlockedContext>& context);

// Returns the type of a file system that the process has mounted, or an empty string.
std::string read_mount_type(const Process& process, uint64_t mount_id);

// Returns EDEADLK if the thread is blocked on a descriptor of a tgfs mount: it may be waiting for the
// operation that is examining it, and handles no signal before that operation's reply.
Status check_not_waiting_for_mount(const Process& process, const std::optional<BlockedContext>& context);

}  // namespace tgfs::process
