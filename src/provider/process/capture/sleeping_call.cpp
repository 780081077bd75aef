#include "provider/process/capture/sleeping_call.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/tracee_memory.h"

namespace tgfs::process {
namespace {

using Kind = SleepingCall::Kind;

// A wait with at most this timeout has only just begun, and has had no effect. Its restart equals a delay of
// the thread before the call, which is shorter than a stop can be.
constexpr int64_t kMaxBriefTimeoutMs = 5;
// A remainder within this distance of the stack pointer is a local variable, which no other thread uses.
constexpr uint64_t kMaxLocalDistance = uint64_t{64} << 10U;

bool may_have_partial_result(const arch::SystemCall& call) {
  constexpr auto kTransferCalls = std::to_array<uint64_t>(
      {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
       SYS_recvmmsg, SYS_sendfile, SYS_splice, SYS_vmsplice, SYS_copy_file_range, SYS_io_getevents,
       SYS_io_pgetevents, arch::kIoUringEnterCall});
  if (call.number == SYS_recvfrom) return (call.arguments[3] & MSG_WAITALL) != 0;
  if (call.number == SYS_recvmsg) return (call.arguments[2] & MSG_WAITALL) != 0;
  return std::ranges::count(kTransferCalls, call.number) > 0;
}

class RestartProof {
 public:
  RestartProof(const Process& process, pid_t thread_id, const arch::SystemCall& call, uint64_t stack_pointer,
               bool is_continued)
      : process_(process),
        thread_id_(thread_id),
        call_(call),
        stack_pointer_(stack_pointer),
        is_continued_(is_continued) {}

  bool is_restartable(SleepingCall& result) const {
    const auto& arguments = call_.arguments;
    switch (call_.number) {
#ifdef SYS_pause
      case SYS_pause:
#endif
      case SYS_rt_sigsuspend:
      case SYS_wait4:
        return true;
      case SYS_waitid:
        return static_cast<uint32_t>(arguments[0]) <= P_PGID || has_same_descriptors();
      case SYS_rt_sigtimedwait:
        return arguments[2] == 0 || is_brief_interval(arguments[2]);
      case SYS_futex:
        return is_futex_restartable();
      case SYS_nanosleep:
        return is_sleep_restartable(arguments[0], arguments[1], result);
      case SYS_clock_nanosleep:
        return (arguments[1] & TIMER_ABSTIME) != 0 ||
               is_sleep_restartable(arguments[2], arguments[3], result);
#ifdef SYS_poll
      case SYS_poll:
        return is_brief_timeout(arguments[2]) ||
               (has_same_files(arguments[1]) && (static_cast<int>(arguments[2]) < 0 || keeps_deadline()));
      case SYS_select:
        return has_same_files(arguments[0]) || is_brief_timeval(arguments[4]);
      case SYS_epoll_wait:
#endif
      case SYS_epoll_pwait:
        return is_brief_timeout(arguments[3]) ||
               (static_cast<int>(arguments[3]) < 0 && has_same_descriptors());
      // Like select, these store their remaining time in the argument at each return.
      case SYS_ppoll:
        return has_same_files(arguments[1]) || is_brief_interval(arguments[2]);
      case SYS_pselect6:
        return has_same_files(arguments[0]) || is_brief_interval(arguments[4]);
      case SYS_read:
      case SYS_readv:
        return is_blocking_pipe_or_counter(static_cast<int>(arguments[0])) && has_same_descriptors();
      default:
        return false;
    }
  }

 private:
  static bool is_brief_timeout(uint64_t milliseconds) {
    return static_cast<uint32_t>(milliseconds) <= kMaxBriefTimeoutMs;
  }
  bool is_brief_interval(uint64_t address) const {
    const auto interval = read_tracee_value<timespec>(thread_id_, address);
    return interval && interval->tv_sec == 0 && interval->tv_nsec <= kMaxBriefTimeoutMs * 1'000'000;
  }
  bool is_brief_timeval(uint64_t address) const {
    const auto interval = read_tracee_value<timeval>(thread_id_, address);
    return interval && interval->tv_sec == 0 && interval->tv_usec <= kMaxBriefTimeoutMs * 1000;
  }

  // A seccomp filter may refuse restart_syscall, so the tracer then repeats the call from its beginning.
  bool keeps_deadline() const {
    return is_continued_ || !read_tracee_status(thread_id_)
                                 .value_or(ThreadStatus{.has_seccomp_filter = true})
                                 .has_seccomp_filter;
  }

  // A restart looks each descriptor up again, which another thread may have closed or replaced, even one that
  // has since exited. The CPU time of the process equals the thread's only if no other thread has ever run.
  bool has_same_descriptors() const {
    std::array<char, 128> buffer;
    const uint64_t thread_time_ns =
        parse_leading_number(process_.read_thread_file(thread_id_, ThreadFile::kSchedulerCounters, buffer));
    clockid_t clock = 0;
    timespec time{};
    return thread_time_ns != 0 && clock_getcpuclockid(process_.get_pid(), &clock) == 0 &&
           clock_gettime(clock, &time) == 0 &&
           std::cmp_equal(time.tv_sec * 1'000'000'000 + time.tv_nsec, thread_time_ns);
  }
  bool has_same_files(uint64_t descriptor_count) const {
    return static_cast<uint32_t>(descriptor_count) == 0 || has_same_descriptors();
  }

  // Any process that shares the file can set O_NONBLOCK, which only a new call notices.
  bool is_blocking_pipe_or_counter(int descriptor) const {
    std::array<char, 256> buffer;
    const std::string_view file = process_.read_link(format_short_path("fd/{}", descriptor).data(), buffer);
    if (!file.starts_with("pipe:") && file != "anon_inode:[eventfd]") return false;
    const ssize_t size = PolledFile().read_prefix(format_short_path("fdinfo/{}", descriptor).data(),
                                                  process_.get_directory(), buffer);
    const auto flags = find_field({buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))}, "flags");
    return flags && (parse_leading_number(*flags, 8) & O_NONBLOCK) == 0;
  }

  // A restart compares the word again, and fails if it has changed without a wake-up.
  bool is_futex_restartable() const {
    const auto& arguments = call_.arguments;
    const int command = static_cast<int>(arguments[1]) & FUTEX_CMD_MASK;
    if (command == FUTEX_LOCK_PI) return true;
    if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return false;
    // The timeout of FUTEX_WAIT_BITSET is absolute.
    return read_tracee_value<uint32_t>(thread_id_, arguments[0]) == static_cast<uint32_t>(arguments[2]) &&
           (command == FUTEX_WAIT_BITSET || arguments[3] == 0 || is_brief_interval(arguments[3]) ||
            keeps_deadline());
  }

  bool is_sleep_restartable(uint64_t interval_address, uint64_t remainder_address,
                            SleepingCall& result) const {
    if (!is_brief_interval(interval_address) && !keeps_deadline()) return false;
    if (remainder_address == 0) return true;
    result.remainder_address = remainder_address;
    return remainder_address - stack_pointer_ < kMaxLocalDistance &&
           read_tracee_memory(thread_id_, remainder_address, std::span(&result.remainder, 1));
  }

  const Process& process_;
  const pid_t thread_id_;
  const arch::SystemCall& call_;
  const uint64_t stack_pointer_;
  const bool is_continued_;  // The thread is in restart_syscall.
};

}  // namespace

void SleepingCall::restore_remainder(pid_t thread_id, const arch::UserRegisters& registers) const {
  const auto call = remainder_address != 0 ? arch::find_finished_call(thread_id, registers) : std::nullopt;
  if (call && call->result == arch::kContinueResult &&
      (call->arguments[1] == remainder_address || call->arguments[3] == remainder_address))
    write_tracee_value(thread_id, remainder_address, remainder);
}

SleepingCall examine_sleeping_call(const Process& process, pid_t thread_id, const BlockedContext& context) {
  const uint64_t stack_pointer = context.registers[arch::kStackPointer].value_or(0);
  // The calls of a 32-bit program have other numbers.
  if (!context.system_call || stack_pointer <= UINT32_MAX) return {};
  arch::SystemCall call{*context.system_call};
  for (size_t index = 0; index < call.arguments.size(); ++index)
    call.arguments[index] = context.registers[arch::kArgumentRegisters[index]].value_or(0);
  if (may_have_partial_result(call)) return {Kind::kTransfer};
  // The thread can enter another call before the interrupt arrives.
  if (!arch::kCanAlwaysCompleteCalls) return {};
  const bool is_continued = call.number == SYS_restart_syscall;
  if (is_continued) call.number = read_restarted_call(process, thread_id, context).value_or(call.number);
  SleepingCall result{Kind::kRestartable};
  return RestartProof(process, thread_id, call, stack_pointer, is_continued).is_restartable(result)
             ? result
             : SleepingCall();
}

}  // namespace tgfs::process
