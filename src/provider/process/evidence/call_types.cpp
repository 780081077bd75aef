#include "provider/process/evidence/call_types.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cmath>

namespace tgfs::process {
namespace {

#define TGFS_CALL(name, ...) \
  { SYS_##name, #name, __VA_ARGS__ }
constexpr auto kCallTypes = std::to_array<CallType>({
#ifdef SYS_poll  // Newer architectures lack these.
    TGFS_CALL(poll, Shape::kPoll, TimeoutUnit::kMilliseconds, 2),
    TGFS_CALL(select, Shape::kSelect, TimeoutUnit::kTimeval, 4),
    TGFS_CALL(epoll_wait, Shape::kDescriptor, TimeoutUnit::kMilliseconds, 3),
    TGFS_CALL(pause, Shape::kSignal),
    TGFS_CALL(vfork, Shape::kChild),
    TGFS_CALL(open, Shape::kPath),
    TGFS_CALL(creat, Shape::kPath),
    TGFS_CALL(stat, Shape::kPath),
    TGFS_CALL(lstat, Shape::kPath),
    TGFS_CALL(access, Shape::kPath),
    TGFS_CALL(mkdir, Shape::kPath),
    TGFS_CALL(unlink, Shape::kPath),
    TGFS_CALL(rename, Shape::kPath),
#endif
    TGFS_CALL(ppoll, Shape::kPoll, TimeoutUnit::kTimespec, 2),
    TGFS_CALL(pselect6, Shape::kSelect, TimeoutUnit::kTimespec, 4),
    TGFS_CALL(epoll_pwait, Shape::kDescriptor, TimeoutUnit::kMilliseconds, 3),
    TGFS_CALL(futex, Shape::kFutex),
    TGFS_CALL(nanosleep, Shape::kSleep, TimeoutUnit::kTimespec, 0),
    TGFS_CALL(clock_nanosleep, Shape::kSleep, TimeoutUnit::kTimespec, 2),
    TGFS_CALL(rt_sigsuspend, Shape::kSignal),
    TGFS_CALL(rt_sigtimedwait, Shape::kSignal, TimeoutUnit::kTimespec, 2),
    TGFS_CALL(wait4, Shape::kChild),
    TGFS_CALL(waitid, Shape::kChild),
    TGFS_CALL(clone, Shape::kChild),
    TGFS_CALL(semop, Shape::kCondition),
    TGFS_CALL(semtimedop, Shape::kCondition, TimeoutUnit::kTimespec, 3),
    TGFS_CALL(flock, Shape::kFileLock),
    TGFS_CALL(fcntl, Shape::kFileLock),
    TGFS_CALL(openat, Shape::kPathAt),
    TGFS_CALL(newfstatat, Shape::kPathAt),
    TGFS_CALL(statx, Shape::kPathAt),
    TGFS_CALL(faccessat, Shape::kPathAt),
    TGFS_CALL(mkdirat, Shape::kPathAt),
    TGFS_CALL(unlinkat, Shape::kPathAt),
    TGFS_CALL(renameat, Shape::kPathAt),
    TGFS_CALL(execve, Shape::kPath),
    TGFS_CALL(statfs, Shape::kPath),
    TGFS_CALL(read, Shape::kDescriptor),
    TGFS_CALL(readv, Shape::kDescriptor),
    TGFS_CALL(pread64, Shape::kDescriptor),
    TGFS_CALL(preadv, Shape::kDescriptor),
    TGFS_CALL(write, Shape::kDescriptor),
    TGFS_CALL(writev, Shape::kDescriptor),
    TGFS_CALL(pwrite64, Shape::kDescriptor),
    TGFS_CALL(pwritev, Shape::kDescriptor),
    TGFS_CALL(sendfile, Shape::kDescriptor),
    TGFS_CALL(splice, Shape::kDescriptor),
    TGFS_CALL(fsync, Shape::kDescriptor),
    TGFS_CALL(fdatasync, Shape::kDescriptor),
    TGFS_CALL(fstat, Shape::kDescriptor),
    TGFS_CALL(getdents64, Shape::kDescriptor),
    TGFS_CALL(ftruncate, Shape::kDescriptor),
    TGFS_CALL(ioctl, Shape::kDescriptor),
    TGFS_CALL(recvfrom, Shape::kDescriptor),
    TGFS_CALL(recvmsg, Shape::kDescriptor),
    TGFS_CALL(sendto, Shape::kDescriptor),
    TGFS_CALL(sendmsg, Shape::kDescriptor),
    TGFS_CALL(connect, Shape::kDescriptor),
    TGFS_CALL(accept, Shape::kDescriptor),
    TGFS_CALL(accept4, Shape::kDescriptor),
});
#undef TGFS_CALL

constexpr uint64_t kMinAddress = 65536;

// After a stop, a timed wait continues as restart_syscall with the arguments of the original call. Only
// futex, poll and the sleeps do so, and their arguments differ in shape.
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

uint64_t round_up_timeout_ms(double milliseconds) {
  return static_cast<uint64_t>(std::ceil(std::clamp(milliseconds, 0.0, 1e12)));
}

}  // namespace

const CallType* find_call_type(uint64_t number, const std::array<uint64_t, 6>& arguments) {
  if (number == SYS_restart_syscall) number = find_restarted_call(arguments);
  const auto* type = std::ranges::find(kCallTypes, number, &CallType::number);
  return type == kCallTypes.end() ? nullptr : type;
}

std::optional<uint64_t> read_timeout_ms(unwind::Memory& memory, uint64_t address,
                                        std::optional<clockid_t> deadline_clock) {
  const auto time = address == 0 ? std::nullopt : memory.read_value<timespec>(address);
  timespec now{};
  if (!time || (deadline_clock && clock_gettime(*deadline_clock, &now) != 0)) return std::nullopt;
  return round_up_timeout_ms(1e3 * (static_cast<double>(time->tv_sec) - static_cast<double>(now.tv_sec)) +
                             1e-6 * (static_cast<double>(time->tv_nsec) - static_cast<double>(now.tv_nsec)));
}

std::optional<uint64_t> read_call_timeout_ms(unwind::Memory& memory, const CallType& type,
                                             const std::array<uint64_t, 6>& arguments) {
  const uint64_t timeout = arguments[type.timeout_index];
  if (type.timeout_unit == TimeoutUnit::kMilliseconds && static_cast<int>(timeout) >= 0)
    return round_up_timeout_ms(static_cast<int>(timeout));
  if (type.timeout_unit == TimeoutUnit::kTimeval) {
    if (const auto time = memory.read_value<timeval>(timeout))
      return round_up_timeout_ms(1e3 * static_cast<double>(time->tv_sec) +
                                 1e-3 * static_cast<double>(time->tv_usec));
  }
  if (type.timeout_unit != TimeoutUnit::kTimespec) return std::nullopt;
  const bool is_deadline = type.number == SYS_clock_nanosleep && (arguments[1] & TIMER_ABSTIME) != 0;
  return read_timeout_ms(memory, timeout,
                         is_deadline ? std::optional<clockid_t>(arguments[0]) : std::nullopt);
}

}  // namespace tgfs::process
