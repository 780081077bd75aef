#include "provider/process/evidence/wait_inspector.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>

#include "base/common/text.h"
#include "provider/process/evidence/call_types.h"

namespace tgfs::process {
namespace {

using evidence::Peer;
using evidence::Wait;
using evidence::WaitKind;

// The start of glibc's pthread_mutex_t, which is the same on all 64-bit architectures.
struct MutexHeader {
  uint32_t lock;
  uint32_t recursion_count;
  pid_t owner_id;
  uint32_t user_count;
  uint32_t kind;
};

}  // namespace

Wait WaitInspector::describe_wait(char state, const std::optional<SystemCall>& call) {
  if (state == 'T') return {.kind = WaitKind::kStopped, .object = read_stop_signal()};
  if (state == 't') return {.kind = WaitKind::kStopped, .object = "a debugger"};
  if (call) return describe_system_call(*call);
  // Outside a system call, a thread sleeps only in a page fault.
  return {.kind = state == 'R' ? WaitKind::kNone : WaitKind::kFile};
}

Wait WaitInspector::describe_system_call(const SystemCall& call) {
  const auto& arguments = call.arguments;
  const CallType* type = find_call_type(call.number, arguments);
  if (type == nullptr) return {.kind = WaitKind::kOther, .system_call = std::to_string(call.number)};

  Wait wait;
  switch (type->shape) {
    case Shape::kDescriptor:
      wait = descriptors_.describe_descriptors(std::array{static_cast<int>(arguments[0])});
      break;
    case Shape::kPath:
    case Shape::kPathAt:
      wait = {.kind = WaitKind::kFile, .object = read_path(arguments[type->shape == Shape::kPath ? 0 : 1])};
      break;
    case Shape::kPoll:
      wait = descriptors_.describe_descriptors(read_poll_descriptors(call));
      break;
    case Shape::kSelect:
      wait = descriptors_.describe_descriptors(read_select_descriptors(call));
      break;
    case Shape::kFutex:
      wait = describe_futex(call);
      break;
    case Shape::kFileLock:
      wait = descriptors_.describe_file_lock(static_cast<int>(arguments[0]));
      break;
    case Shape::kSleep:
      wait.kind = WaitKind::kSleep;
      break;
    case Shape::kSignal:
      wait.kind = WaitKind::kSignal;
      break;
    case Shape::kChild:
      wait = {.kind = WaitKind::kChild, .peer = {Peer::Kind::kChild}};
      break;
    case Shape::kCondition:
      wait.kind = WaitKind::kCondition;
      break;
  }
  wait.system_call = type->name;

  if (!wait.timeout_ms) wait.timeout_ms = read_call_timeout_ms(memory_, *type, arguments);
  if (wait.kind == WaitKind::kSleep && type->shape != Shape::kSleep && !wait.timeout_ms)
    wait.kind = WaitKind::kSignal;
  return wait;
}

Wait WaitInspector::describe_futex(const SystemCall& call) {
  const uint64_t address = call.arguments[0];
  const uint64_t command = call.arguments[1] & FUTEX_CMD_MASK;
  const auto expected_value = static_cast<uint32_t>(call.arguments[2]);
  if (address >= interpreter_lock_.start_address && address < interpreter_lock_.end_address) {
    const auto holder = interpreter_lock_.holder_index;
    return {.kind = WaitKind::kGil,
            .peer = holder ? Peer{Peer::Kind::kThread, static_cast<int64_t>(*holder)} : Peer()};
  }

  const bool is_realtime = (call.arguments[1] & FUTEX_CLOCK_REALTIME) != 0 || command == FUTEX_LOCK_PI;
  const std::optional<clockid_t> clock = is_realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  Wait wait{.kind = WaitKind::kCondition,
            .timeout_ms =
                read_timeout_ms(memory_, call.arguments[3], command == FUTEX_WAIT ? std::nullopt : clock)};
  const auto mutex = memory_.read_value<MutexHeader>(address);
  if (!mutex) return wait;

  // A contended mutex has the lock word 2, or if it is robust or inherits priority, its owner's ID.
  const bool has_owner_in_word = (mutex->lock & FUTEX_WAITERS) != 0 &&
                                 static_cast<pid_t>(mutex->lock & FUTEX_TID_MASK) == mutex->owner_id;
  const bool is_plain_mutex = command == FUTEX_WAIT && expected_value == 2 && mutex->user_count > 0 &&
                              mutex->user_count < 4096 && mutex->kind < 1024;
  const bool is_shared = (call.arguments[1] & FUTEX_PRIVATE_FLAG) == 0;
  if ((has_owner_in_word || is_plain_mutex) && mutex->owner_id > 0 && mutex->owner_id < (1 << kPidBitCount)) {
    wait.kind = WaitKind::kMutex;
    // A wait with a timeout is no part of a deadlock.
    if (!wait.timeout_ms) wait.peer = find_lock_owner(mutex->owner_id);
    if (is_shared && wait.peer.kind == Peer::Kind::kExitedThread && kill(mutex->owner_id, 0) == 0)
      wait.peer = resolve_peer_(mutex->owner_id);
  } else if (is_shared && !wait.timeout_ms && expected_value > 2) {
    // pthread_join waits on the word that holds the ID of the thread, which the kernel clears at its exit.
    const Peer joined = find_lock_owner(static_cast<pid_t>(expected_value));
    if (joined.kind == Peer::Kind::kThread) wait = {.kind = WaitKind::kJoin, .peer = joined};
  }
  return wait;
}

Peer WaitInspector::find_lock_owner(pid_t owner_id) const {
  const auto owner = std::ranges::find(thread_ids_, owner_id);
  if (owner == thread_ids_.end()) return {Peer::Kind::kExitedThread};
  return {Peer::Kind::kThread, owner - thread_ids_.begin()};
}

std::vector<int> WaitInspector::read_poll_descriptors(const SystemCall& call) {
  std::vector<pollfd> entries(std::min<uint64_t>(call.arguments[1], FD_SETSIZE));
  entries.resize(memory_.read_bytes(call.arguments[0], std::as_writable_bytes(std::span(entries))) /
                 sizeof(pollfd));
  std::vector<int> descriptors;
  for (const pollfd& entry : entries) {
    if (entry.fd >= 0) descriptors.push_back(entry.fd);
  }
  return descriptors;
}

std::vector<int> WaitInspector::read_select_descriptors(const SystemCall& call) {
  std::vector<int> descriptors;
  for (const uint64_t address : {call.arguments[1], call.arguments[2]}) {
    const fd_set set = memory_.read_value<fd_set>(address).value_or(fd_set{});
    for (int descriptor = 0; descriptor < std::min(static_cast<int>(call.arguments[0]), FD_SETSIZE);
         ++descriptor) {
      if (FD_ISSET(descriptor, &set)) descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

std::string WaitInspector::read_path(uint64_t address) {
  std::array<char, PATH_MAX> path{};
  const size_t size = memory_.read_bytes(address, std::as_writable_bytes(std::span(path)));
  return escape_control_characters({path.data(), strnlen(path.data(), size)});
}

// The signal is known until the parent has collected it.
std::string WaitInspector::read_stop_signal() const {
  switch (process_.read_stat().value_or(ProcessStat()).exit_code) {
    case SIGSTOP:
      return "SIGSTOP";
    case SIGTSTP:
      return "SIGTSTP";
    case SIGTTIN:
      return "SIGTTIN";
    case SIGTTOU:
      return "SIGTTOU";
    default:
      return "";
  }
}

}  // namespace tgfs::process
