#include "provider/process/capture/call_timeout.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>

namespace tgfs::process {
namespace {

// Headers before Linux 5.11 lack these numbers, which are the same on each architecture.
constexpr uint64_t kPidfdOpenCall = 434;
constexpr uint64_t kPidfdGetfdCall = 438;
constexpr uint64_t kEpollPwait2Call = 441;
// A longer timeout stands for none, and could overflow a TimePoint.
constexpr std::chrono::seconds kMaxTimeout = std::chrono::years(1);

std::optional<CallTimeout> make_timeout(timespec interval, int64_t result) {
  if (interval.tv_sec < 0 || interval.tv_sec > kMaxTimeout.count() ||
      (interval.tv_sec == 0 && interval.tv_nsec <= 0))
    return std::nullopt;
  return CallTimeout{std::chrono::seconds(interval.tv_sec) +
                         std::chrono::ceil<Duration>(std::chrono::nanoseconds(interval.tv_nsec)),
                     result};
}

// All zeros after an error, such as for a null `address`.
timespec read_timespec(pid_t thread_id, uint64_t address) {
  timespec interval{};
  const iovec local{&interval, sizeof(interval)};
  const iovec remote{std::bit_cast<void*>(address), sizeof(interval)};
  return process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == sizeof(interval) ? interval : timespec();
}

// `option` is SO_RCVTIMEO or SO_SNDTIMEO. All zeros after an error.
timespec read_socket_timeout(pid_t pid, pid_t thread_id, int descriptor, int option) {
  // The close of another file's copy could wait for a file server.
  struct statx status {};
  statx(AT_FDCWD, format_short_path("/proc/{}/fd/{}", thread_id, descriptor).data(), AT_STATX_DONT_SYNC,
        STATX_TYPE, &status);
  if (!S_ISSOCK(status.stx_mode)) return {};
  const FileDescriptor process(static_cast<int>(syscall(kPidfdOpenCall, pid, 0)));
  const FileDescriptor copy(static_cast<int>(syscall(kPidfdGetfdCall, process.get(), descriptor, 0)));
  timeval interval{};
  socklen_t size = sizeof(interval);
  getsockopt(copy.get(), SOL_SOCKET, option, &interval, &size);
  return {interval.tv_sec, interval.tv_usec * 1000};
}

}  // namespace

std::optional<CallTimeout> read_call_timeout(pid_t pid, pid_t thread_id, const arch::SystemCall& call) {
  const auto descriptor = static_cast<int>(call.arguments[0]);
  switch (call.number) {
#ifdef SYS_epoll_wait
    case SYS_epoll_wait:
#endif
    case SYS_epoll_pwait: {
      const int64_t milliseconds = static_cast<int>(call.arguments[3]);
      return make_timeout({milliseconds / 1000, milliseconds % 1000 * 1'000'000}, 0);
    }
    case kEpollPwait2Call:
      return make_timeout(read_timespec(thread_id, call.arguments[3]), 0);
    case SYS_rt_sigtimedwait:
      return make_timeout(read_timespec(thread_id, call.arguments[2]), -EAGAIN);
    case SYS_semtimedop:
      return make_timeout(read_timespec(thread_id, call.arguments[3]), -EAGAIN);
    case SYS_accept:
    case SYS_accept4:
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return make_timeout(read_socket_timeout(pid, thread_id, descriptor, SO_RCVTIMEO), -EAGAIN);
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
      return make_timeout(read_socket_timeout(pid, thread_id, descriptor, SO_SNDTIMEO), -EAGAIN);
    default:
      return std::nullopt;
  }
}

}  // namespace tgfs::process
