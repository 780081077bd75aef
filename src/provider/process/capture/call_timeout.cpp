#include "provider/process/capture/call_timeout.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/tracee_memory.h"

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
template <typename Value>
Value read_value(pid_t thread_id, uint64_t address) {
  return read_tracee_value<Value>(thread_id, address).value_or(Value());
}

std::optional<CallTimeout> read_ring_timeout(pid_t thread_id, const arch::SystemCall& call) {
  // IORING_ENTER_EXT_ARG; and IORING_ENTER_ABS_TIMER and IORING_ENTER_EXT_ARG_REG, which change its meaning.
  constexpr uint64_t kArgumentFlag = 1U << 3U;
  constexpr uint64_t kOtherFlags = 3U << 5U;
  constexpr uint64_t kTimeoutOffset = 16;  // In io_uring_getevents_arg.
  if ((call.arguments[3] & (kArgumentFlag | kOtherFlags)) != kArgumentFlag) return std::nullopt;
  const auto address = read_value<uint64_t>(thread_id, call.arguments[4] + kTimeoutOffset);
  return make_timeout(read_value<timespec>(thread_id, address), -ETIME);
}

// `option` is SO_RCVTIMEO or SO_SNDTIMEO. `network_result` is the call's result except on a Unix socket.
std::optional<CallTimeout> read_socket_timeout(pid_t pid, pid_t thread_id, int descriptor, int option,
                                               int64_t network_result = -EAGAIN) {
  // The close of another file's copy could wait for a file server.
  struct statx status {};
  statx(AT_FDCWD, format_short_path("/proc/{}/fd/{}", thread_id, descriptor).data(), AT_STATX_DONT_SYNC,
        STATX_TYPE, &status);
  if (!S_ISSOCK(status.stx_mode)) return std::nullopt;
  const FileDescriptor process(static_cast<int>(syscall(kPidfdOpenCall, pid, 0)));
  const FileDescriptor copy(static_cast<int>(syscall(kPidfdGetfdCall, process.get(), descriptor, 0)));
  timeval interval{};
  socklen_t size = sizeof(interval);
  getsockopt(copy.get(), SOL_SOCKET, option, &interval, &size);
  int domain = 0;
  size = sizeof(domain);
  getsockopt(copy.get(), SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return make_timeout({interval.tv_sec, interval.tv_usec * 1000},
                      domain == AF_UNIX ? -EAGAIN : network_result);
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
      return make_timeout(read_value<timespec>(thread_id, call.arguments[3]), 0);
    case SYS_rt_sigtimedwait:
      return make_timeout(read_value<timespec>(thread_id, call.arguments[2]), -EAGAIN);
    case SYS_semtimedop:
      return make_timeout(read_value<timespec>(thread_id, call.arguments[3]), -EAGAIN);
    case SYS_io_getevents:
      return make_timeout(read_value<timespec>(thread_id, call.arguments[4]), 0);
    case arch::kIoUringEnterCall:
      return read_ring_timeout(thread_id, call);
    case SYS_connect:
      return read_socket_timeout(pid, thread_id, descriptor, SO_SNDTIMEO, -EINPROGRESS);
    case SYS_splice:
      // One of its two descriptors is a pipe.
      if (const auto timeout = read_socket_timeout(pid, thread_id, descriptor, SO_RCVTIMEO)) return timeout;
      return read_socket_timeout(pid, thread_id, static_cast<int>(call.arguments[2]), SO_SNDTIMEO);
    case SYS_accept:
    case SYS_accept4:
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return read_socket_timeout(pid, thread_id, descriptor, SO_RCVTIMEO);
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
      return read_socket_timeout(pid, thread_id, descriptor, SO_SNDTIMEO);
    default:
      return std::nullopt;
  }
}

}  // namespace tgfs::process
