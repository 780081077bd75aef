#include "provider/process/capture/call_completion.h"

#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <csignal>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/tracee_memory.h"

namespace tgfs::process {

// A call that returns a count below the requested one at a signal.
struct TransferType {
  // What the second argument points to. kNone: the kernel advances the positions itself.
  // kRandomBytes: they are all read again, since aarch64 would retain an advanced first argument.
  enum class Data : uint8_t { kNone, kRandomBytes, kBytes, kSegments, kMessage, kMessages };
  // A short count can also be the call's normal result, after which a remainder might block forever. Returns
  // whether it cannot be, and may adjust the arguments for the remainder.
  using Condition = bool (*)(pid_t thread_id, arch::SystemCall& call);

  uint64_t number;
  Data data;
  Condition is_cut_short;
  uint8_t count_index = 2;
  bool has_offset = false;  // In the argument after the count.
};

namespace {

using Data = TransferType::Data;

constexpr int64_t kMaxByteCount = 0x7ffff000;  // Of one call.
constexpr int64_t kRestartResult = -512;       // -ERESTARTSYS
constexpr int kCallStopStatus = SIGTRAP | 0x80;
// Below the red zone, where the kernel would put a signal frame.
constexpr uint64_t kScratchOffset = 256;

auto format_descriptor_path(pid_t thread_id, uint64_t descriptor) {
  return format_short_path("/proc/{}/fd/{}", thread_id, static_cast<int>(descriptor));
}

// Does not wait for a file server. All zeros after an error.
struct statx read_file_status(pid_t thread_id, uint64_t descriptor) {
  struct statx status {};
  statx(AT_FDCWD, format_descriptor_path(thread_id, descriptor).data(), AT_STATX_DONT_SYNC,
        STATX_TYPE | STATX_INO, &status);
  return status;
}

// Before Linux 5.15, only this table has the type. Its rows end with `TYPE STATE INODE [PATH]`.
bool is_listed_unix_socket(pid_t thread_id, uint64_t inode, int type) {
  const auto row = format_short_path(" {:04X} 03 {:5}", type, inode);
  const std::string_view pattern = row.data();
  const FileDescriptor table(open(format_short_path("/proc/{}/net/unix", thread_id).data(), O_RDONLY));
  // A read returns whole rows, of a page at most.
  std::array<char, size_t{64} << 10U> buffer;
  for (ssize_t size = 0; (size = read(table.get(), buffer.data(), buffer.size())) > 0;) {
    const std::string_view rows(buffer.data(), size);
    for (size_t start = 0; (start = rows.find(pattern, start)) != rows.npos;) {
      start += pattern.size();
      if (start < rows.size() && (rows[start] == ' ' || rows[start] == '\n')) return true;
    }
  }
  return false;
}

// `type` is SOCK_STREAM or SOCK_DGRAM.
bool has_socket_type(pid_t thread_id, uint64_t descriptor, int type) {
  std::array<char, 32> buffer{};
  getxattr(format_descriptor_path(thread_id, descriptor).data(), "system.sockprotoname", buffer.data(),
           buffer.size() - 1);
  const std::string_view protocol = buffer.data();
  if (protocol == "UNIX")
    return is_listed_unix_socket(thread_id, read_file_status(thread_id, descriptor).stx_ino, type);
  return type == SOCK_DGRAM ? protocol.starts_with("UDP")
                            : protocol.find("TCP") != protocol.npos || protocol == "UNIX-STREAM";
}

bool is_pipe(pid_t thread_id, uint64_t descriptor) {
  return S_ISFIFO(read_file_status(thread_id, descriptor).stx_mode);
}

// The remainder of a nonblocking or failed call ends at once.
bool accept_call(pid_t /*thread_id*/, arch::SystemCall& /*call*/) { return true; }

// /dev/zero, /dev/full, /dev/random and /dev/urandom fill any buffer.
bool reads_memory_device(pid_t thread_id, arch::SystemCall& call) {
  const struct statx status = read_file_status(thread_id, call.arguments[0]);
  return S_ISCHR(status.stx_mode) && status.stx_rdev_major == 1 &&
         std::ranges::count(std::array{5U, 7U, 8U, 9U}, status.stx_rdev_minor) > 0;
}

// The program expects one notification of MSG_ZEROCOPY for each call.
template <size_t kFlagsIndex>
bool prepare_send(pid_t /*thread_id*/, arch::SystemCall& call) {
  call.arguments[kFlagsIndex] &= ~uint64_t{MSG_ZEROCOPY | MSG_FASTOPEN};
  return true;
}

template <size_t kFlagsIndex>
bool waits_for_all_bytes(pid_t thread_id, arch::SystemCall& call) {
  // The kernel has overwritten the capacity of a control buffer.
  msghdr message{};
  if (call.number == SYS_recvmsg) read_tracee_memory(thread_id, call.arguments[1], std::span(&message, 1));
  return (call.arguments[kFlagsIndex] & (MSG_WAITALL | MSG_PEEK | MSG_OOB | MSG_ERRQUEUE)) == MSG_WAITALL &&
         message.msg_control == nullptr && has_socket_type(thread_id, call.arguments[0], SOCK_STREAM);
}

// On a stream, the last message may be incomplete. The timeout is that of recvmmsg.
bool waits_for_all_datagrams(pid_t thread_id, arch::SystemCall& call) {
  return (call.number == SYS_sendmmsg ||
          ((call.arguments[3] & MSG_WAITFORONE) == 0 && call.arguments[4] == 0)) &&
         has_socket_type(thread_id, call.arguments[0], SOCK_DGRAM);
}

// These two calls return as soon as a pipe is full or empty.
bool sends_file_without_pipe(pid_t thread_id, arch::SystemCall& call) {
  const auto mode = read_file_status(thread_id, call.arguments[0]).stx_mode;
  return mode != 0 && !S_ISFIFO(mode);
}

bool splices_from_pipe(pid_t thread_id, arch::SystemCall& call) {
  call.arguments[5] |= SPLICE_F_NONBLOCK;  // Applies only to the pipe.
  return is_pipe(thread_id, call.arguments[0]) && !is_pipe(thread_id, call.arguments[2]);
}

constexpr auto kTransferTypes = std::to_array<TransferType>({
    {SYS_write, Data::kBytes, accept_call},
    {SYS_writev, Data::kSegments, accept_call},
    {SYS_pwrite64, Data::kBytes, accept_call, 2, true},
    {SYS_pwritev, Data::kSegments, accept_call, 2, true},
    {SYS_pwritev2, Data::kSegments, accept_call, 2, true},
    {SYS_sendto, Data::kBytes, prepare_send<3>},
    {SYS_sendmsg, Data::kMessage, prepare_send<2>},
    {SYS_sendmmsg, Data::kMessages, waits_for_all_datagrams},
    {SYS_recvfrom, Data::kBytes, waits_for_all_bytes<3>},
    {SYS_recvmsg, Data::kMessage, waits_for_all_bytes<2>},
    {SYS_recvmmsg, Data::kMessages, waits_for_all_datagrams},
    {SYS_read, Data::kBytes, reads_memory_device},
    {SYS_readv, Data::kSegments, reads_memory_device},
    {SYS_pread64, Data::kBytes, reads_memory_device},
    {SYS_preadv, Data::kSegments, reads_memory_device},
    {SYS_preadv2, Data::kSegments, reads_memory_device},
    {SYS_getrandom, Data::kRandomBytes, accept_call, 1},
    {SYS_sendfile, Data::kNone, sends_file_without_pipe, 3},
    {SYS_splice, Data::kNone, splices_from_pipe, 4},
    {SYS_copy_file_range, Data::kNone, accept_call, 4},
});

// The signals that the thread will take before it returns to its program.
struct PendingSignals {
  PendingSignals(pid_t thread_id, int delivered_signal) {
    // Without a free descriptor for the status, no signal is known to have no effect.
    const auto status = read_tracee_status(thread_id).value_or(ThreadStatus{.caught_signals = UINT64_MAX});
    const uint64_t delivered = delivered_signal != 0 ? get_signal_bit(delivered_signal) : 0;
    const uint64_t pending =
        delivered | ((status.pending_signals | status.shared_pending_signals) & ~status.blocked_signals);
    discarded = pending & status.get_discarded_signals();
    effective = pending & ~discarded;
    has_handler = (pending & status.caught_signals) != 0;
    is_delivering_effective = (delivered & effective) != 0;
  }

  uint64_t discarded = 0;
  uint64_t effective = 0;
  bool has_handler = false;
  bool is_delivering_effective = false;
};

}  // namespace

std::optional<CallCompletion> CallCompletion::repair_call(pid_t pid, pid_t thread_id,
                                                          const arch::UserRegisters& registers,
                                                          int signal_number) {
  auto call = arch::find_finished_call(thread_id, registers);
  if (!call) return std::nullopt;
  if (call->result == -EINTR) {
    // Without a signal, an interrupt has hit a running thread, whose call has only just begun.
    const PendingSignals signals(thread_id, signal_number);
    if (const auto timeout = signals.discarded != 0 && signals.effective == 0
                                 ? read_call_timeout(pid, thread_id, *call)
                                 : std::nullopt) {
      CallCompletion completion(pid, thread_id, registers, *call, nullptr);
      completion.deadline_ = Clock::now() + timeout->duration;
      completion.timeout_result_ = timeout->result;
      ptrace(PTRACE_SETOPTIONS, thread_id, nullptr, PTRACE_O_TRACESYSGOOD);
      arch::set_next_call(thread_id, registers, *call);
      completion.resume_thread(Phase::kBeforeCall);
      return completion;
    }
  }
  // A filter may refuse the restart_syscall with which the kernel continues a timed sleep. A sleep that an
  // interrupt hits has only just begun.
  const bool repeats_sleep = call->result == arch::kContinueResult && signal_number == 0 &&
                             read_tracee_status(thread_id).value_or(ThreadStatus()).has_seccomp_filter;
  // EINTR means that the call has had no effect, except from `close`.
  if (repeats_sleep || (call->result == -EINTR && call->number != SYS_close))
    arch::restart_system_call(thread_id, registers, *call,
                              PendingSignals(thread_id, signal_number).has_handler);
  const auto* type = std::ranges::find(kTransferTypes, call->number, &TransferType::number);
  if (call->result <= 0 || type == kTransferTypes.end() || !type->is_cut_short(thread_id, *call) ||
      (signal_number != 0 && PendingSignals(thread_id, signal_number).is_delivering_effective))
    return std::nullopt;
  CallCompletion completion(pid, thread_id, registers, *call, type);
  ptrace(PTRACE_SETOPTIONS, thread_id, nullptr, PTRACE_O_TRACESYSGOOD);
  return completion.start_remainder() ? std::optional(completion) : std::nullopt;
}

std::optional<int> CallCompletion::handle_stop(int stop_status) {
  const auto stop_registers = arch::read_user_registers(thread_id_);
  const arch::Registers values = arch::convert_registers(stop_registers.value_or(arch::UserRegisters()));
  const bool is_event = stop_status >> 8 != 0;
  const int signal_number = is_event || stop_status == kCallStopStatus ? 0 : stop_status;
  // Another thread's execve can have taken over the ID.
  if (values[arch::kStackPointer] != arch::convert_registers(registers_)[arch::kStackPointer])
    return signal_number;
  if (phase_ == Phase::kBeforeErrorSignal) return signal_number == error_signal_ ? 0 : signal_number;
  if (phase_ == Phase::kInCall) {
    const auto result = static_cast<int64_t>(*values[arch::kResultRegister]);
    return type_ != nullptr ? handle_return(result)
                            : handle_timed_return(stop_registers.value_or(registers_), result);
  }
  if (stop_status == kCallStopStatus) {
    if (is_canceled_ || is_expired_)
      ptrace(PTRACE_INTERRUPT, thread_id_, nullptr, nullptr);  // The stop has consumed the first.
    return resume_thread(Phase::kInCall);
  }
  const bool is_group_stop = is_event && stop_status % 256 != SIGTRAP;
  const bool ends_call = is_group_stop || PendingSignals(thread_id_, signal_number).is_delivering_effective;
  if (!ends_call && !is_canceled_) return resume_thread(Phase::kBeforeCall);
  if (ends_call || type_ != nullptr) arch::set_call_result(thread_id_, registers_, call_.result);
  return signal_number;
}

void CallCompletion::cancel() {
  if (!std::exchange(is_canceled_, true)) ptrace(PTRACE_INTERRUPT, thread_id_, nullptr, nullptr);
}

void CallCompletion::check_deadline(TimePoint now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  is_expired_ = true;
  ptrace(PTRACE_INTERRUPT, thread_id_, nullptr, nullptr);
}

std::optional<int> CallCompletion::handle_timed_return(const arch::UserRegisters& registers, int64_t result) {
  if (result == -EINTR && is_expired_) {
    arch::set_call_result(thread_id_, registers_, timeout_result_);
  } else if (result == -EINTR) {
    // If the cause is a signal with an effect, its stop restores EINTR.
    arch::set_next_call(thread_id_, registers_, call_);
    if (!is_canceled_) return resume_thread(Phase::kBeforeCall);
  } else if (result > 0 && !is_canceled_ && (is_expired_ || PendingSignals(thread_id_, 0).discarded != 0)) {
    // The call may be a transfer that has begun since its restart.
    if (const auto remainder = repair_call(pid_, thread_id_, registers, 0)) {
      *this = *remainder;
      return std::nullopt;
    }
  }
  return 0;
}

std::optional<int> CallCompletion::handle_return(int64_t result) {
  call_.result = std::max(call_.result, result + (type_->data == Data::kRandomBytes ? 0 : call_.result));
  const bool is_whole = std::cmp_equal(result, requested_count_);
  const PendingSignals signals(thread_id_, 0);
  // Another thread may have taken the signal. But only a pipe is known to have no timeout as the cause.
  const bool was_woken =
      result == kRestartResult || (result > 0 && (is_expired_ || signals.discarded != 0)) ||
      (result == -EINTR && !is_expired_ && signals.discarded != 0) ||
      (result > 0 && type_->data != Data::kNone && is_pipe(thread_id_, call_.arguments[0]));
  // A socket's timeout starts again only after progress.
  if (result != -EINTR) {
    deadline_ = kNever;
    is_expired_ = false;
  } else if (deadline_ == kNever) {
    if (const auto timeout = read_call_timeout(pid_, thread_id_, call_))
      deadline_ = Clock::now() + timeout->duration;
  }
  // Periodic signals would never let a call finish that starts from its first byte each time.
  const bool continues = is_whole || (was_woken && type_->data != Data::kRandomBytes);
  if (continues && !is_canceled_ && start_remainder()) return std::nullopt;
  arch::set_call_result(thread_id_, registers_, call_.result);
  // The whole call would have returned its count, and left this signal to the program's next call.
  error_signal_ = result == -EPIPE ? SIGPIPE : SIGXFSZ;
  if ((result != -EPIPE && result != -EFBIG) || (signals.effective & get_signal_bit(error_signal_)) == 0)
    return 0;
  return resume_thread(Phase::kBeforeErrorSignal);
}

bool CallCompletion::start_remainder() {
  arch::SystemCall remainder = call_;
  const auto done_count = static_cast<uint64_t>(call_.result);
  if (call_.result >= kMaxByteCount) return false;
  if (type_->data == Data::kSegments || type_->data == Data::kMessage) {
    if (!select_remaining_segments(remainder)) return false;
  } else {
    uint64_t& count = remainder.arguments[type_->count_index];
    if (type_->data == Data::kMessages) count = static_cast<uint32_t>(count);
    if (count <= done_count) return false;
    count = std::min<uint64_t>(count, kMaxByteCount) - (type_->data == Data::kRandomBytes ? 0 : done_count);
    requested_count_ = count;
    if (type_->data == Data::kBytes) remainder.arguments[1] += done_count;
    if (type_->data == Data::kMessages) remainder.arguments[1] += done_count * sizeof(mmsghdr);
  }
  if (type_->has_offset && remainder.arguments[3] != UINT64_MAX) remainder.arguments[3] += done_count;
  arch::set_next_call(thread_id_, registers_, remainder);
  resume_thread(Phase::kBeforeCall);
  return true;
}

// The program's segments are not modified. The rest of one that has begun takes a call of its own.
bool CallCompletion::select_remaining_segments(arch::SystemCall& remainder) {
  uint64_t address = call_.arguments[1];
  uint64_t segment_count = static_cast<uint32_t>(call_.arguments[2]);
  if (type_->data == Data::kMessage) {
    msghdr message{};
    if (!read_tracee_memory(thread_id_, address, std::span(&message, 1))) return false;
    address = std::bit_cast<uint64_t>(message.msg_iov);
    segment_count = message.msg_iovlen;
  }
  std::array<iovec, IOV_MAX> buffer;
  auto segments = std::span(buffer).first(std::min<uint64_t>(segment_count, buffer.size()));
  if (!read_tracee_memory(thread_id_, address, segments)) return false;
  auto offset = static_cast<uint64_t>(call_.result);
  for (; !segments.empty() && offset >= segments[0].iov_len; address += sizeof(iovec)) {
    offset -= segments[0].iov_len;
    segments = segments.subspan(1);
  }
  if (segments.empty()) return false;
  const uint64_t scratch_address = *arch::convert_registers(registers_)[arch::kStackPointer] - kScratchOffset;
  if (offset != 0) {
    segments = segments.first(1);
    segments[0] = {static_cast<char*>(segments[0].iov_base) + offset, segments[0].iov_len - offset};
    address = scratch_address + sizeof(msghdr);
    if (!write_tracee_value(thread_id_, address, segments[0])) return false;
  }
  requested_count_ = 0;
  for (const iovec& segment : segments) requested_count_ += segment.iov_len;
  if (type_->data == Data::kSegments) {
    remainder.arguments[1] = address;
    remainder.arguments[2] = segments.size();
    return true;
  }
  // The name and the control messages have gone with the first bytes.
  remainder.arguments[1] = scratch_address;
  return write_tracee_value(thread_id_, scratch_address,
                            msghdr{.msg_iov = std::bit_cast<iovec*>(address), .msg_iovlen = segments.size()});
}

// Drops the signal of the stop, which has no effect.
std::nullopt_t CallCompletion::resume_thread(Phase phase) {
  phase_ = phase;
  ptrace(PTRACE_SYSCALL, thread_id_, nullptr, nullptr);
  return std::nullopt;
}

}  // namespace tgfs::process
