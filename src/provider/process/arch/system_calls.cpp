#include "provider/process/arch/system_calls.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

namespace tgfs::process {
namespace {

// `select` and `ppoll` are absent: they restart with a relative timeout, which the stop would lengthen.
constexpr std::array kResumableSystemCalls = {SYS_clock_nanosleep, SYS_futex, SYS_nanosleep,
                                              SYS_pause,           SYS_poll,  SYS_restart_syscall,
                                              SYS_rt_sigsuspend,   SYS_wait4, SYS_waitid};

// After a stop, these calls fail with EINTR, without any effect, instead of restarting (signal(7)).
constexpr std::array kInterruptedSystemCalls = {
    SYS_epoll_wait, SYS_epoll_pwait,  SYS_epoll_pwait2, SYS_rt_sigtimedwait, SYS_semop,
    SYS_semtimedop, SYS_io_getevents, SYS_accept,       SYS_accept4,         SYS_recvfrom,
    SYS_recvmsg,    SYS_recvmmsg,     SYS_sendto,       SYS_sendmsg,         SYS_sendmmsg,
    SYS_read,       SYS_readv,        SYS_write,        SYS_writev,          SYS_preadv2,
    SYS_pwritev2,   SYS_sendfile,     SYS_splice,       SYS_connect,         SYS_io_uring_enter};

bool contains_call(std::span<const int> calls, uint64_t system_call) {
  return std::ranges::count(calls, static_cast<int64_t>(system_call)) > 0;
}

}  // namespace

bool is_exactly_resumable(uint64_t system_call) { return contains_call(kResumableSystemCalls, system_call); }

std::vector<size_t> get_descriptor_arguments(uint64_t system_call) {
  switch (system_call) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      return {0};
    case SYS_sendfile:
      return {0, 1};
    case SYS_splice:
    case SYS_copy_file_range:
      return {0, 2};
    default:
      return {};
  }
}

void restart_system_call(pid_t thread_id, const UserRegisters& registers) {
  constexpr int64_t kRestartUnlessHandled = -514;  // -ERESTARTNOHAND
  if (static_cast<int64_t>(registers.rax) == -EINTR &&
      contains_call(kInterruptedSystemCalls, registers.orig_rax))
    ptrace(PTRACE_POKEUSER, thread_id, offsetof(user_regs_struct, rax), kRestartUnlessHandled);
}

}  // namespace tgfs::process
