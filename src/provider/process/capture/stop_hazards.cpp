#include "provider/process/capture/stop_hazards.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>
#include <mutex>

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
// Shells and `nohup` make each background job ignore these.
constexpr uint64_t kTerminalSignals = kRuntimeSignals | get_signal_bit(SIGQUIT) | get_signal_bit(SIGTSTP) |
                                      get_signal_bit(SIGTTIN) | get_signal_bit(SIGTTOU);

constexpr Duration kMaxChildListAge = std::chrono::microseconds(500);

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

// /proc/PID/task/TID/children depends on an option of the kernel.
std::vector<pid_t> list_children(pid_t parent_pid) {
  struct Cache {
    std::mutex mutex;
    std::map<std::pair<pid_t, uint64_t>, pid_t> parents;  // By PID and inode number.
    TimePoint update_time;
  };
  static auto* const cache = new Cache();  // Blocked threads may outlive static destructors.
  const std::lock_guard lock(cache->mutex);
  if (Clock::now() - cache->update_time > kMaxChildListAge) {
    auto previous_parents = std::exchange(cache->parents, {});
    for (const auto& entry : list_id_entries("/proc").value_or(std::vector<std::pair<pid_t, uint64_t>>())) {
      if (cache->parents.insert(previous_parents.extract(entry)).inserted) continue;
      // Unlike `stat`, `status` does not wait for an execve.
      const std::string status = read_file(fmt::format("/proc/{}/status", entry.first)).value_or("");
      cache->parents[entry] =
          static_cast<pid_t>(parse_leading_number(find_field(status, "PPid").value_or("")));
    }
    cache->update_time = Clock::now();
  }
  std::vector<pid_t> pids;
  for (const auto& [entry, pid] : cache->parents) {
    if (pid == parent_pid) pids.push_back(entry.first);
  }
  return pids;
}

// Whether `predicate` holds for another thread of the process than `thread_id`.
bool has_other_thread(const Process& process, pid_t thread_id,
                      absl::FunctionRef<bool(pid_t, const ThreadStatus&)> predicate) {
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t other_id) {
    const auto other = read_thread_status(process, other_id);
    return other_id != thread_id && other && predicate(other_id, *other);
  });
}

}  // namespace

bool may_divert_signal(const Process& process, pid_t thread_id, const ThreadStatus& thread,
                       uint64_t signals) {
  signals &= thread.caught_signals & ~thread.blocked_signals & ~kThreadSignals;
  if (thread_id != process.get_pid() || thread.thread_count <= 1 || signals == 0) return false;
  return has_other_thread(process, thread_id, [&](pid_t /*other_id*/, const ThreadStatus& other) {
    return (signals & ~other.blocked_signals) != 0;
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
  const uint64_t ignored_signals = thread.ignored_signals & ~thread.blocked_signals & ~kThreadSignals &
                                   ~kTerminalSignals & ~get_signal_bit(SIGCHLD);
  if (thread_id == process.get_pid() && ignored_signals != 0 &&
      has_other_thread(process, thread_id, [&](pid_t other_id, const ThreadStatus& other) {
        return would_end_call(process, other_id, other, ignored_signals);
      }))
    return false;
  return !may_divert_signal(process, thread_id, thread, has_timeout ? ~kRuntimeSignals : UINT64_MAX);
}

bool is_memory_device(std::string_view link) {
  return link == "/dev/urandom" || link == "/dev/random" || link == "/dev/zero" || link == "/dev/full";
}

bool would_end_call(const Process& process, pid_t thread_id, const ThreadStatus& thread, uint64_t signals) {
  if ((signals & ~thread.blocked_signals) == 0) return false;
  const auto context = read_blocked_context(process, thread_id);
  const uint64_t call = context ? context->system_call.value_or(UINT64_MAX) : UINT64_MAX;
  if (call != SYS_read && call != SYS_readv) return arch::can_end_at_wakeup(call);
  const uint64_t descriptor = context->registers[arch::kArgumentRegisters[0]].value_or(0);
  return process.read_link(fmt::format("fd/{}", descriptor)).starts_with("socket:");
}

bool has_blocked_write(const Process& process) {
  static constexpr auto kCalls = std::to_array<uint64_t>(
      {SYS_write, SYS_writev, SYS_pwritev2, SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_sendfile, SYS_splice});
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t thread_id) {
    const auto context = read_blocked_context(process, thread_id);
    return context && std::ranges::count(kCalls, context->system_call) > 0;
  });
}

bool has_young_child(const Process& process, Duration max_age) {
  return std::ranges::any_of(list_children(process.get_pid()), [&](pid_t pid) {
    // The child's `stat` would wait for its execve, which a child in the state D may be in.
    const auto child = Process::open_directory(pid);
    const auto status = child.and_then([&](const auto& pinned) { return read_thread_status(*pinned, pid); });
    if (!status || status->has_exited() || status->state == 'D') return false;
    const auto stat = (*child)->read_stat();
    return stat && std::chrono::duration<double>(get_uptime_seconds() -
                                                 convert_to_seconds(stat->start_ticks)) < max_age;
  });
}

}  // namespace tgfs::process
