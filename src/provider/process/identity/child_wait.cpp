#include "provider/process/identity/child_wait.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "base/common/digest.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/evidence/call_types.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kMaxPollingIntervalMs = 60'000;

bool is_waiting_for_exit(const std::optional<BlockedContext>& context) {
  const uint64_t number = context ? context->system_call.value_or(UINT64_MAX) : UINT64_MAX;
  return number == SYS_wait4 || number == SYS_waitid;
}

bool is_notified_of_exits(const Process& process, pid_t thread_id) {
  const ThreadStatus status = read_thread_status(process, thread_id).value_or(ThreadStatus());
  if (((status.caught_signals | status.blocked_signals) & get_signal_bit(SIGCHLD)) != 0) return true;
  const auto is_waiting = [&](pid_t other) {
    return is_waiting_for_exit(read_blocked_context(process, other));
  };
  const auto is_pidfd = [&](int descriptor) {
    return process.read_link(fmt::format("fd/{}", descriptor)).find("pidfd") != std::string::npos;
  };
  const std::vector<pid_t> no_ids;
  return std::ranges::any_of(process.list_threads().value_or(no_ids), is_waiting) ||
         std::ranges::any_of(list_ids(process.get_pinned_path("fd").c_str()).value_or(no_ids), is_pidfd);
}

ChildWait classify_call(const BlockedContext& context, unwind::Memory& memory, bool is_interrupted,
                        uint64_t& long_wait_digest) {
  // During this call, the mask in /proc lacks the awaited signals.
  if (context.system_call == SYS_rt_sigtimedwait) return ChildWait::kPossible;
  std::array<uint64_t, 6> arguments{};
  std::ranges::transform(arch::kArgumentRegisters, arguments.begin(),
                         [&](auto number) { return context.registers[number].value_or(0); });
  const CallType* type = context.system_call ? find_call_type(*context.system_call, arguments) : nullptr;
  if (type == nullptr) return ChildWait::kNone;
  const bool is_polling =
      type->shape == Shape::kFutex
          ? arguments[3] != 0  // Its timeout.
          : read_call_timeout_ms(memory, *type, arguments).value_or(UINT64_MAX) <= kMaxPollingIntervalMs;
  // A stop overwrites the timeout of `sleep` with the remaining time.
  const uint64_t digest =
      compute_digest(fmt::format("{} {}", context.registers[unwind::kStackPointer].value_or(0),
                                 fmt::join(arguments, " ")))
          .low;
  const bool is_same_call = std::exchange(long_wait_digest, 0) == digest && is_interrupted;
  if (is_polling && !is_same_call) return ChildWait::kPossible;
  long_wait_digest = digest;
  const bool is_input =
      type->number == SYS_read || type->shape == Shape::kPoll || type->shape == Shape::kSelect;
  return is_input ? ChildWait::kInput : ChildWait::kNone;
}

}  // namespace

ChildWait read_child_wait(const Process& process, pid_t thread_id, ProcessInfo& info,
                          unwind::Memory* memory) {
  // A kernel without CONFIG_PROC_CHILDREN has no file `children`.
  if (info.stat.thread_count == 1 && process.read_thread_file(thread_id, "children") == "")
    return ChildWait::kNone;
  // Yama then denies `syscall` too.
  if (memory == nullptr)
    return process.read_thread_file(thread_id, "wchan") == "do_wait" ? ChildWait::kExit
                                                                     : ChildWait::kPossible;
  const auto context = read_blocked_context(process, thread_id);
  if (is_waiting_for_exit(context)) return ChildWait::kExit;
  if (info.library != CommunicationLibrary::kNone) return ChildWait::kNone;
  if (!context || is_notified_of_exits(process, thread_id)) return ChildWait::kPossible;
  const char state = read_thread_status(process, thread_id).value_or(ThreadStatus()).state;
  const bool is_interrupted = context->system_call == SYS_restart_syscall || state == 'T' || state == 't';
  return classify_call(*context, *memory, is_interrupted, info.long_wait_digest);
}

}  // namespace tgfs::process
