#include "provider/process/capture/stop_hazards.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {
namespace {

// These go to one given thread. glibc uses 32 and 33.
constexpr uint64_t kThreadSignals =
    get_signal_bit(SIGILL) | get_signal_bit(SIGTRAP) | get_signal_bit(SIGABRT) | get_signal_bit(SIGBUS) |
    get_signal_bit(SIGFPE) | get_signal_bit(SIGSEGV) | get_signal_bit(SIGPIPE) | get_signal_bit(SIGXFSZ) |
    get_signal_bit(SIGSYS) | get_signal_bit(32) | get_signal_bit(33);
// Python and UCX handle these in every process, and need no particular thread for that.
constexpr uint64_t kRuntimeSignals = get_signal_bit(SIGINT) | get_signal_bit(SIGHUP);

// `arguments` are those of `poll`.
bool has_closed_descriptor(const Process& process, pid_t thread_id,
                           const std::array<uint64_t, 6>& arguments) {
  auto memory = RemoteMemory::open(process, thread_id);
  for (uint32_t index = 0; memory && index < static_cast<uint32_t>(arguments[1]); ++index) {
    const auto request = memory->read_value<pollfd>(arguments[0] + index * sizeof(pollfd));
    if (!request || (request->fd >= 0 && process.read_link(fmt::format("fd/{}", request->fd)).empty()))
      return true;
  }
  return !memory;
}

// Returns the children of each process. /proc/PID/task/TID/children depends on an option of the kernel.
std::multimap<pid_t, pid_t> list_children_by_parent() {
  thread_local std::map<std::pair<pid_t, uint64_t>, pid_t> parents;  // By PID and inode number.
  auto previous_parents = std::exchange(parents, {});
  std::multimap<pid_t, pid_t> children;
  for (const auto& entry : list_id_entries("/proc").value_or(std::vector<std::pair<pid_t, uint64_t>>())) {
    if (!parents.insert(previous_parents.extract(entry)).inserted) {
      // Unlike `stat`, `status` does not wait for an execve.
      const std::string status = read_file(fmt::format("/proc/{}/status", entry.first)).value_or("");
      parents[entry] = static_cast<pid_t>(parse_leading_number(find_field(status, "PPid").value_or("")));
    }
    children.emplace(parents[entry], entry.first);
  }
  return children;
}

}  // namespace

bool may_divert_signal(const Process& process, pid_t thread_id, const ThreadStatus& thread,
                       uint64_t signals) {
  signals &= thread.caught_signals & ~thread.blocked_signals & ~kThreadSignals;
  if (thread_id != process.get_pid() || thread.thread_count <= 1 || signals == 0) return false;
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t other_id) {
    const auto other = read_thread_status(process, other_id);
    return other_id != thread_id && other && (signals & ~other->blocked_signals) != 0;
  });
}

bool can_interrupt_sleep(const Process& process, pid_t thread_id, const ThreadStatus& thread,
                         const BlockedContext& context) {
  std::array<uint64_t, 6> arguments{};
  std::ranges::transform(arch::kArgumentRegisters, arguments.begin(),
                         [&](size_t number) { return context.registers[number].value_or(0); });
  uint64_t call = context.system_call.value_or(0);
  if (call == SYS_restart_syscall)
    call = read_restarted_call(process, thread_id, context).value_or(arch::find_restarted_call(arguments));
  bool has_timeout = call == SYS_nanosleep || call == SYS_clock_nanosleep;
  bool is_poll = call == SYS_ppoll;
#ifdef SYS_poll
  is_poll |= call == SYS_poll;
  has_timeout |= call == SYS_poll && static_cast<int>(arguments[2]) >= 0;
#endif
  // The restart looks up the descriptors again, and another thread may have closed or replaced one.
  if (is_poll && arguments[1] != 0 &&
      (thread.thread_count > 1 || has_closed_descriptor(process, thread_id, arguments)))
    return false;
  if (call == SYS_futex) {
    has_timeout = arguments[3] != 0;
    // The restart compares the futex word with the expected value again.
    const uint64_t command = arguments[1] & FUTEX_CMD_MASK;
    if (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET || command == FUTEX_WAIT_REQUEUE_PI) {
      auto memory = RemoteMemory::open(process, thread_id);
      if (!memory || memory->read_value<uint32_t>(arguments[0]) != static_cast<uint32_t>(arguments[2]))
        return false;
    }
  }
  return !may_divert_signal(process, thread_id, thread, has_timeout ? ~kRuntimeSignals : UINT64_MAX);
}

std::vector<ProcessPointer> list_untraced_descendants(std::vector<pid_t> pids) {
  std::vector<ProcessPointer> descendants;
  if (pids.empty()) return descendants;
  auto children = list_children_by_parent();
  for (size_t index = 0; index < pids.size(); ++index) {
    while (const auto child = children.extract(pids[index])) {
      const auto process = Process::open_directory(child.mapped());
      if (!process) continue;
      const auto status = read_thread_status(**process, child.mapped());
      if (!status || status->has_tgfs_name) continue;
      pids.push_back(child.mapped());
      if (status->tracer_id == 0 && status->state != 'T' && !status->has_exited())
        descendants.push_back(*process);
    }
  }
  return descendants;
}

}  // namespace tgfs::process
