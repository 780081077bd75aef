#include "provider/process/evidence/call_types.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "provider/arch/system_calls.h"

namespace tgfs::process {
namespace {

// Each row has the calls that share a shape and a timeout argument.
std::map<uint64_t, CallType> make_call_table() {
  std::map<uint64_t, CallType> table;
  const auto add_row = [&](Shape shape, std::initializer_list<std::pair<uint64_t, std::string_view>> calls,
                           TimeoutUnit unit = TimeoutUnit::kNone, size_t timeout_index = 0) {
    for (const auto& [number, name] : calls) table[number] = {number, name, shape, unit, timeout_index};
  };
#define CALL(name) std::pair(SYS_##name, #name)
#ifdef SYS_poll  // Newer architectures lack these.
  add_row(Shape::kPoll, {CALL(poll)}, TimeoutUnit::kMilliseconds, 2);
  add_row(Shape::kSelect, {CALL(select)}, TimeoutUnit::kTimeval, 4);
  add_row(Shape::kDescriptor, {CALL(epoll_wait)}, TimeoutUnit::kMilliseconds, 3);
  add_row(Shape::kSignal, {CALL(pause)});
  add_row(Shape::kChild, {CALL(vfork)});
  add_row(Shape::kPath,
          {CALL(open), CALL(creat), CALL(stat), CALL(lstat), CALL(access), CALL(mkdir), CALL(unlink),
           CALL(rename), CALL(readlink), CALL(rmdir), CALL(chmod), CALL(chown), CALL(link)});
#endif
  add_row(Shape::kPoll, {CALL(ppoll)}, TimeoutUnit::kTimespec, 2);
  add_row(Shape::kSelect, {CALL(pselect6)}, TimeoutUnit::kTimespec, 4);
  add_row(Shape::kDescriptor, {CALL(epoll_pwait)}, TimeoutUnit::kMilliseconds, 3);
  add_row(Shape::kDescriptor, {CALL(epoll_pwait2)}, TimeoutUnit::kTimespec, 3);
  add_row(Shape::kOther, {CALL(io_getevents)}, TimeoutUnit::kTimespec, 4);
  add_row(Shape::kOther, {CALL(mq_timedreceive), CALL(mq_timedsend)}, TimeoutUnit::kRealtimeDeadline, 4);
  add_row(Shape::kOther, {CALL(msgrcv), CALL(msgsnd), CALL(mmap), CALL(munmap), CALL(mprotect), CALL(madvise),
                          CALL(brk), CALL(exit), CALL(exit_group)});
  add_row(Shape::kFile, {CALL(close), CALL(msync), CALL(sync), CALL(syncfs)});
  add_row(Shape::kFutex, {CALL(futex)});
  add_row(Shape::kSleep, {CALL(nanosleep)}, TimeoutUnit::kTimespec, 0);
  add_row(Shape::kSleep, {CALL(clock_nanosleep)}, TimeoutUnit::kTimespec, 2);
  add_row(Shape::kSignal, {CALL(rt_sigsuspend)});
  add_row(Shape::kSignal, {CALL(rt_sigtimedwait)}, TimeoutUnit::kTimespec, 2);
  add_row(Shape::kChild, {CALL(wait4), CALL(waitid), CALL(clone), CALL(clone3)});
  add_row(Shape::kCondition, {CALL(semop)});
  add_row(Shape::kCondition, {CALL(semtimedop)}, TimeoutUnit::kTimespec, 3);
  add_row(Shape::kFileLock, {CALL(flock), CALL(fcntl)});
  add_row(Shape::kPathAt, {CALL(openat), CALL(newfstatat), CALL(statx), CALL(faccessat), CALL(mkdirat),
                           CALL(unlinkat), CALL(renameat), CALL(renameat2), CALL(readlinkat), CALL(linkat),
                           CALL(fchmodat), CALL(fchownat), CALL(utimensat)});
  add_row(Shape::kPath,
          {CALL(execve), CALL(statfs), CALL(chdir), CALL(truncate), CALL(getxattr), CALL(lgetxattr)});
  add_row(Shape::kDescriptor,
          {CALL(read),     CALL(readv),      CALL(pread64),         CALL(preadv),
           CALL(write),    CALL(writev),     CALL(pwrite64),        CALL(pwritev),
           CALL(sendfile), CALL(splice),     CALL(fsync),           CALL(fdatasync),
           CALL(fstat),    CALL(getdents64), CALL(ftruncate),       CALL(ioctl),
           CALL(recvfrom), CALL(recvmsg),    CALL(sendto),          CALL(sendmsg),
           CALL(connect),  CALL(accept),     CALL(accept4),         CALL(recvmmsg),
           CALL(sendmmsg), CALL(preadv2),    CALL(pwritev2),        CALL(fallocate),
           CALL(fstatfs),  CALL(lseek),      CALL(copy_file_range), CALL(sync_file_range)});
#undef CALL
  return table;
}

uint64_t round_up_timeout_ms(double milliseconds) {
  return static_cast<uint64_t>(std::ceil(std::clamp(milliseconds, 0.0, 1e12)));
}

}  // namespace

const CallType* find_call_type(uint64_t number, const std::array<uint64_t, 6>& arguments) {
  if (number == SYS_restart_syscall) number = arch::find_restarted_call(arguments);
  static const auto& table = *new auto(make_call_table());  // Workers can outlive static objects.
  return table.contains(number) ? &table.at(number) : nullptr;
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
  if (type.timeout_unit == TimeoutUnit::kRealtimeDeadline)
    return read_timeout_ms(memory, timeout, CLOCK_REALTIME);
  if (type.timeout_unit != TimeoutUnit::kTimespec) return std::nullopt;
  const bool is_deadline = type.number == SYS_clock_nanosleep && (arguments[1] & TIMER_ABSTIME) != 0;
  return read_timeout_ms(memory, timeout,
                         is_deadline ? std::optional<clockid_t>(arguments[0]) : std::nullopt);
}

}  // namespace tgfs::process
