#include "provider/arch/system_calls.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tgfs::arch {
namespace {

// `select` and `pselect6` are absent: they restart with a relative timeout, which the stop would lengthen.
// `rt_sigsuspend` is absent: the kernel restores the original mask before the restart, and delivers the
// pending signals that only the temporary mask blocked.
constexpr auto kResumableSystemCalls = std::to_array<uint64_t>({
#ifdef SYS_poll  // On aarch64, glibc uses ppoll for both.
    SYS_pause, SYS_poll,
#endif
    SYS_clock_nanosleep, SYS_futex, SYS_nanosleep, SYS_restart_syscall, SYS_wait4, SYS_waitid});

constexpr uint64_t kMinAddress = 65536;

constexpr auto kInterruptedSystemCalls = std::to_array<uint64_t>({
#ifdef SYS_epoll_wait
    SYS_epoll_wait,
#endif
    SYS_epoll_pwait,  SYS_epoll_pwait2, SYS_rt_sigtimedwait, SYS_semop,         SYS_semtimedop,
    SYS_io_getevents, SYS_accept,       SYS_accept4,         SYS_recvfrom,      SYS_recvmsg,
    SYS_recvmmsg,     SYS_sendto,       SYS_sendmsg,         SYS_sendmmsg,      SYS_read,
    SYS_readv,        SYS_write,        SYS_writev,          SYS_preadv2,       SYS_pwritev2,
    SYS_sendfile,     SYS_splice,       SYS_connect,         SYS_io_uring_enter});

}  // namespace

bool can_end_at_wakeup(uint64_t system_call) {
  return std::ranges::count(kInterruptedSystemCalls, system_call) > 0;
}

bool is_exactly_resumable(uint64_t system_call, const Registers& registers) {
  // The stop would lengthen a timeout, and lift a signal mask until the call has restarted.
  if (system_call == SYS_ppoll)
    return registers[kArgumentRegisters[2]] == 0 && registers[kArgumentRegisters[3]] == 0;
  return std::ranges::count(kResumableSystemCalls, system_call) > 0;
}

uint64_t find_restarted_call(const std::array<uint64_t, 6>& arguments) {
  if (arguments[0] < kMinAddress && arguments[2] >= kMinAddress) return SYS_clock_nanosleep;
  const uint64_t command = arguments[1] & FUTEX_CMD_MASK;
  if ((arguments[1] & FUTEX_PRIVATE_FLAG) != 0 ? command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET
                                               : arguments[1] == (FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME)) {
    return SYS_futex;
  }
  // Only the bit set distinguishes a shared futex with a monotonic deadline from a poll of 9 descriptors.
  if (arguments[1] == FUTEX_WAIT_BITSET && static_cast<uint32_t>(arguments[5]) == FUTEX_BITSET_MATCH_ANY)
    return SYS_futex;
#ifdef SYS_poll
  if (arguments[0] == 0 || (arguments[1] > 0 && arguments[1] < kMinAddress)) return SYS_poll;
#endif
  return SYS_nanosleep;
}

uint64_t find_restarted_sleep(uint64_t first_argument) {
  return first_argument < kMinAddress ? SYS_clock_nanosleep : SYS_nanosleep;
}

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

}  // namespace tgfs::arch
