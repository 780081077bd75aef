#include "provider/process/evidence/wait_inspector.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>

#include "base/common/text.h"
#include "provider/process/evidence/shared_mutex.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

using Arguments = std::array<uint64_t, 6>;
using evidence::Peer;
using evidence::Wait;
using evidence::WaitKind;

constexpr size_t kMaxPollEntryCount = 1 << 20;  // The default of fs.nr_open.

// The start of glibc's pthread_mutex_t, which is the same on all 64-bit architectures.
struct MutexHeader {
  uint32_t lock;
  uint32_t recursion_count;
  pid_t owner_id;
  uint32_t user_count;
  uint32_t kind;
};

std::vector<int> read_awaited_descriptors(unwind::Memory& memory, Shape shape, const Arguments& arguments) {
  if (shape == Shape::kDescriptor) return {static_cast<int>(arguments[0])};
  std::vector<int> numbers;
  if (shape == Shape::kPoll) {
    std::vector<pollfd> entries(std::min<uint64_t>(static_cast<uint32_t>(arguments[1]), kMaxPollEntryCount),
                                {.fd = -1});
    memory.read_bytes(arguments[0], std::as_writable_bytes(std::span(entries)));
    for (const pollfd& entry : entries) {
      if (entry.fd >= 0) numbers.push_back(entry.fd);
    }
    return numbers;
  }
  const size_t bit_count = std::min<size_t>(static_cast<uint32_t>(arguments[0]), kMaxPollEntryCount);
  for (const uint64_t address : {arguments[1], arguments[2], arguments[3]}) {
    std::vector<uint64_t> words((bit_count + 63) / 64);
    memory.read_bytes(address, std::as_writable_bytes(std::span(words)));
    for (size_t number = 0; number < bit_count; ++number) {
      if ((words[number / 64] >> number % 64 & 1) != 0) numbers.push_back(static_cast<int>(number));
    }
  }
  return numbers;
}

// Returns the source and the destination of a call that moves data between two descriptors.
std::optional<std::pair<int, int>> find_transfer_ends(uint64_t call, const Arguments& arguments) {
  if (call == SYS_splice) return std::pair<int, int>(arguments[0], arguments[2]);
  if (call == SYS_sendfile) return std::pair<int, int>(arguments[1], arguments[0]);
  return std::nullopt;
}

// In glibc's thread descriptor, the thread's ID shortly precedes the head of its robust mutexes.
bool is_thread_id_address(pid_t thread_id, uint64_t address) {
  constexpr uint64_t kMaxDistanceBytes = 32;
  return find_robust_list(thread_id).value_or(0) - address <= kMaxDistanceBytes;
}

std::string read_path(unwind::Memory& memory, uint64_t address) {
  std::array<char, PATH_MAX> path{};
  const size_t size = memory.read_bytes(address, std::as_writable_bytes(std::span(path)));
  return escape_control_characters({path.data(), strnlen(path.data(), size)});
}

// The signal is known until the parent has collected it.
std::string read_stop_signal(const Process& process) {
  const ProcessStat stat = process.read_stat().value_or(ProcessStat());
  constexpr std::array kNames{"SIGSTOP", "SIGTSTP", "SIGTTIN", "SIGTTOU"};
  return stat.has_stop_signal() ? kNames[stat.exit_code - SIGSTOP] : "";
}

}  // namespace

std::optional<uint64_t> find_robust_list(pid_t thread_id) {
  uint64_t head = 0;
  size_t size = 0;
  return syscall(SYS_get_robust_list, thread_id, &head, &size) == 0 ? std::optional(head) : std::nullopt;
}

MeasuredWait WaitInspector::describe_wait(pid_t thread_id,
                                          const std::optional<BlockedContext>& context) const {
  if (!context) return {};
  const char state = read_untraced_status(process_, thread_id).value_or(ThreadStatus{'R'}).state;
  if (state == 'T') return {{.kind = WaitKind::kStopped, .object = read_stop_signal(process_)}};
  if (state == 't') return {{.kind = WaitKind::kStopped, .object = "a debugger"}};
  // Outside a system call, a thread sleeps only in a page fault. It may have woken since `context` was read.
  if (!context->system_call)
    return {{.kind = state == 'R' || state == 'Z' ? WaitKind::kNone : WaitKind::kFile}};

  Arguments arguments{};
  for (size_t index = 0; index < arguments.size(); ++index)
    arguments[index] = context->registers[arch::kArgumentRegisters[index]].value_or(0);
  const bool is_restarted = *context->system_call == SYS_restart_syscall;
  const auto restarted_call =
      is_restarted ? read_restarted_call(process_, thread_id, *context) : std::nullopt;
  const CallType* type = find_call_type(restarted_call.value_or(*context->system_call), arguments);
  if (type == nullptr)
    return {{.kind = WaitKind::kOther, .system_call = std::to_string(*context->system_call)}};
  const auto ends = find_transfer_ends(type->number, arguments);
  MeasuredWait wait = ends ? describe_transfer(thread_id, state, ends->first, ends->second)
                           : describe_arguments(thread_id, type->shape, arguments);
  wait.system_call = type->name;
  // The arguments of a restarted futex also fit other calls, and only a wait with a timeout is restarted.
  wait.is_private_futex =
      type->shape == Shape::kFutex && !is_restarted && (arguments[1] & FUTEX_PRIVATE_FLAG) != 0;
  if (const auto timeout_ms = read_call_timeout_ms(memory_, *type, arguments))
    wait.timeout_ms = std::min(*timeout_ms, wait.timeout_ms.value_or(UINT64_MAX));
  if (wait.kind == WaitKind::kSleep && type->shape != Shape::kSleep && !wait.timeout_ms)
    wait.kind = WaitKind::kSignal;
  return wait;
}

MeasuredWait WaitInspector::describe_transfer(pid_t thread_id, char state, int source,
                                              int destination) const {
  const MeasuredWait input = describe_descriptors(process_, thread_id, {source}, sources_);
  const MeasuredWait output = describe_descriptors(process_, thread_id, {destination}, sources_);
  // A wait for a file is uninterruptible, unlike one for a pipe or socket.
  const auto get_likelihood = [&](const MeasuredWait& end) {
    return std::pair((end.kind == WaitKind::kFile) == (state == 'D'), end.kind == WaitKind::kSocket);
  };
  MeasuredWait wait = get_likelihood(output) >= get_likelihood(input) ? output : input;
  wait.byte_count = input.byte_count + output.byte_count;
  return wait;
}

MeasuredWait WaitInspector::describe_arguments(pid_t thread_id, Shape shape,
                                               const Arguments& arguments) const {
  switch (shape) {
    case Shape::kPath:
    case Shape::kPathAt:
      return {
          {.kind = WaitKind::kFile, .object = read_path(memory_, arguments[shape == Shape::kPath ? 0 : 1])}};
    case Shape::kFutex:
      return {describe_futex(thread_id, arguments)};
    case Shape::kFileLock:
      return {describe_file_lock(process_, thread_id, static_cast<int>(arguments[0]),
                                 static_cast<int>(arguments[1]) == F_OFD_SETLKW, sources_)};
    case Shape::kSleep:
      return {{WaitKind::kSleep}};
    case Shape::kSignal:
      return {{WaitKind::kSignal}};
    case Shape::kChild:
      return {{.kind = WaitKind::kChild, .peer = {Peer::Kind::kChild}}};
    case Shape::kCondition:
      return {{WaitKind::kCondition}};
    case Shape::kFile:
      return {{WaitKind::kFile}};
    case Shape::kOther:
      return {{WaitKind::kOther}};
    default:
      return describe_descriptors(process_, thread_id, read_awaited_descriptors(memory_, shape, arguments),
                                  sources_);
  }
}

Wait WaitInspector::describe_futex(pid_t thread_id, const Arguments& arguments) const {
  const uint64_t address = arguments[0];
  const uint64_t command = arguments[1] & FUTEX_CMD_MASK;
  const auto expected_value = static_cast<uint32_t>(arguments[2]);
  if (gil_ && address >= gil_->start_address && address < gil_->end_address) {
    const auto holder = std::ranges::find(thread_ids_, gil_->holder_id);
    return {.kind = WaitKind::kGil,
            .peer = holder == thread_ids_.end() ? Peer()
                                                : Peer{Peer::Kind::kThread, holder - thread_ids_.begin()}};
  }

  const bool is_realtime = (arguments[1] & FUTEX_CLOCK_REALTIME) != 0 || command == FUTEX_LOCK_PI;
  const std::optional<clockid_t> clock = is_realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  Wait wait{
      .kind = WaitKind::kCondition,
      .timeout_ms = read_timeout_ms(memory_, arguments[3], command == FUTEX_WAIT ? std::nullopt : clock)};
  const auto mutex = memory_.read_value<MutexHeader>(address);
  if (!mutex) return wait;

  // A contended mutex has the lock word 2, or if it is robust or inherits priority, its owner's ID.
  const bool has_owner_in_word = (mutex->lock & FUTEX_WAITERS) != 0 &&
                                 static_cast<pid_t>(mutex->lock & FUTEX_TID_MASK) == mutex->owner_id;
  const bool is_plain_mutex = command == FUTEX_WAIT && expected_value == 2 && mutex->user_count > 0 &&
                              mutex->user_count < 4096 && mutex->kind < 1024;
  const bool is_shared = (arguments[1] & FUTEX_PRIVATE_FLAG) == 0;
  if ((has_owner_in_word || is_plain_mutex) && mutex->owner_id > 0 && mutex->owner_id < (1 << kPidBitCount)) {
    wait.kind = WaitKind::kMutex;
    // A wait with a timeout is no part of a deadlock.
    if (wait.timeout_ms) return wait;
    wait.peer = find_lock_owner(mutex->owner_id);
    const auto owner =
        is_shared ? find_shared_mutex_owner(process_, address, mutex->owner_id, sources_) : std::nullopt;
    // Another process may unlock a mutex that the waiter has locked twice.
    const bool is_other_thread =
        wait.peer.kind == Peer::Kind::kThread && thread_ids_[wait.peer.number] != thread_id;
    if (owner && (owner->kind != Peer::Kind::kSelf || !is_other_thread)) wait.peer = *owner;
  } else if (is_shared && !wait.timeout_ms && expected_value > 2) {
    // pthread_join waits on the word that holds the ID of the thread, which the kernel clears at its exit.
    const Peer joined = find_lock_owner(static_cast<pid_t>(expected_value));
    if (joined.kind == Peer::Kind::kThread && is_thread_id_address(thread_ids_[joined.number], address))
      wait = {.kind = WaitKind::kJoin, .peer = joined};
  }
  return wait;
}

Peer WaitInspector::find_lock_owner(pid_t namespace_id) const {
  const auto owner = std::ranges::find(thread_ids_, namespace_id,
                                       [&](pid_t id) { return python_.get_namespace_thread_id(id); });
  if (owner == thread_ids_.end()) return {Peer::Kind::kExitedThread};
  return {Peer::Kind::kThread, owner - thread_ids_.begin()};
}

}  // namespace tgfs::process
