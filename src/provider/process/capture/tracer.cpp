#include "provider/process/capture/tracer.h"

#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/common/text.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/yama.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// After a stop, these calls fail with EINTR, without any effect, instead of restarting (signal(7)).
constexpr std::array kInterruptedSystemCalls = {
    SYS_epoll_wait, SYS_epoll_pwait,  SYS_epoll_pwait2, SYS_rt_sigtimedwait, SYS_semop,
    SYS_semtimedop, SYS_io_getevents, SYS_accept,       SYS_accept4,         SYS_recvfrom,
    SYS_recvmsg,    SYS_recvmmsg,     SYS_sendto,       SYS_sendmsg,         SYS_sendmmsg,
    SYS_read,       SYS_readv,        SYS_write,        SYS_writev,          SYS_preadv2,
    SYS_pwritev2,   SYS_sendfile,     SYS_splice,       SYS_connect,         SYS_io_uring_enter};

// Makes the kernel restart a system call that only the tracer interrupted.
void restart_system_call(pid_t thread_id, const user_regs_struct& registers) {
  constexpr int64_t kRestartUnlessHandled = -514;  // -ERESTARTNOHAND
  if (static_cast<int64_t>(registers.rax) == -EINTR &&
      std::count(kInterruptedSystemCalls.begin(), kInterruptedSystemCalls.end(),
                 static_cast<int64_t>(registers.orig_rax)) > 0) {
    ptrace(PTRACE_POKEUSER, thread_id, offsetof(user_regs_struct, rax), kRestartUnlessHandled);
  }
}

struct TraceStop {
  int event = 0;  // 0 for a signal-delivery-stop.
  int signal_number = 0;

  bool is_group_stop() const { return event == PTRACE_EVENT_STOP && signal_number != SIGTRAP; }
};

// Returns nothing if the thread exited. Updates `thread_id` if execve gave the thread the process's ID.
std::optional<TraceStop> wait_for_stop(pid_t pid, pid_t& thread_id) {
  // A running thread stops within microseconds. Polling for that long keeps the tracer's own wake-up out of
  // the thread's pause.
  const TimePoint polling_deadline = Clock::now() + std::chrono::microseconds(50);
  siginfo_t info{};
  while (info.si_pid == 0) {
    // With WNOWAIT the kernel still delivers an intercepted signal if the tracer dies.
    int flags = WSTOPPED | WEXITED | WNOWAIT | __WALL;
    if (Clock::now() < polling_deadline) flags |= WNOHANG;
    const bool has_failed = TEMP_FAILURE_RETRY(waitid(P_PID, thread_id, &info, flags)) != 0;
    if (has_failed && std::exchange(thread_id, pid) == pid) return std::nullopt;
  }
  if (info.si_code == CLD_TRAPPED) return TraceStop{info.si_status / 256, info.si_status % 256};
  waitid(P_PID, thread_id, &info, WEXITED | __WALL);  // Passes the exit on to the real parent.
  return std::nullopt;
}

void detach_thread(const Process& process, pid_t thread_id, std::optional<TraceStop> stop) {
  // PTRACE_DETACH fails if SIGKILL has ended the stop.
  while (stop && ptrace(PTRACE_DETACH, thread_id, nullptr,
                        intptr_t{stop->event == 0 ? stop->signal_number : 0}) != 0) {
    stop = wait_for_stop(process.get_pid(), thread_id);
  }
  if (!stop || !stop->is_group_stop()) return;
  // The thread has the state R until it has reentered its group stop.
  wait_until(std::chrono::seconds(1), [&] {
    const auto status = read_thread_status(process, thread_id);
    return !status || status->state != 'R';
  });
}

std::string describe_refusal(const Process& process) {
  if (!is_owned_by_current_user(process.get_pid())) return "it belongs to another user";
  struct stat status {};
  if (stat(process.get_pinned_path("mem").c_str(), &status) == 0 && status.st_uid != geteuid()) {
    return "it is not dumpable (a set-user-ID or unreadable executable, or PR_SET_DUMPABLE)";
  }
  if (const uint64_t scope = read_ptrace_scope()) return explain_ptrace_scope(scope);
  return "its group IDs or capabilities differ from the node server's, or a security module or seccomp "
         "filter denies ptrace";
}

}  // namespace

Status run_with_thread_stopped(const Process& process, pid_t thread_id,
                               const std::function<void(const user_regs_struct&)>& inspect_thread) {
  // ptrace takes no pidfd, so check before and after the stop that the ID is still the pinned process's.
  if (!process.has_thread(thread_id)) return make_exited_error();
  // Without the exit event, waiting for an exiting main thread would block until all threads have exited.
  if (ptrace(PTRACE_SEIZE, thread_id, nullptr, intptr_t{PTRACE_O_TRACEEXIT}) != 0) {
    return errno == ESRCH ? make_exited_error() : make_system_error("PTRACE_SEIZE");
  }
  ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
  const auto stop = wait_for_stop(process.get_pid(), thread_id);
  user_regs_struct registers{};
  const bool has_registers = stop && ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) == 0;
  if (has_registers) {
    if (!stop->is_group_stop()) restart_system_call(thread_id, registers);
    inspect_thread(registers);
  }
  detach_thread(process, thread_id, stop);
  if (!has_registers || !process.has_thread(thread_id)) return make_exited_error();
  return {};
}

Error explain_trace_error(const Process& process, pid_t thread_id, const Error& error) {
  if (error.code != EPERM && error.code != EACCES) return error;
  const auto status = read_thread_status(process, thread_id);
  if (!status || status->has_exited()) return make_exited_error().value();
  if (status->tracer_id == 0) return {EPERM, "the process cannot be traced: " + describe_refusal(process)};
  const std::string tracer = read_file(fmt::format("/proc/{}/status", status->tracer_id)).value_or("");
  return {EBUSY, fmt::format("the process already has a tracer: {} (PID {})",
                             escape_control_characters(find_field(tracer, "Name").value_or("")),
                             find_field(tracer, "Tgid").value_or(""))};
}

}  // namespace tgfs::process
