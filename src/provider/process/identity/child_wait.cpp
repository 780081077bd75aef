#include "provider/process/identity/child_wait.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "provider/process/capture/python_capture.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/evidence/call_types.h"
#include "provider/python/discovery.h"

namespace tgfs::process {
namespace {

// The thread is not stopped, so a read that overlaps with one of its wake-ups can be inconsistent.
constexpr int kMaxAttemptCount = 3;
constexpr uint64_t kMaxPollingIntervalMs = 60'000;

constexpr auto kInputSystemCalls = std::to_array<uint64_t>({
#ifdef SYS_poll
    SYS_poll, SYS_select,
#endif
    SYS_read, SYS_ppoll, SYS_pselect6});

bool is_wait_frame(const python::Frame& frame) {
  const std::string_view name = frame.code->name;
  const std::string_view function = name.substr(name.rfind('.') + 1);
  return frame.code->file.ends_with("/subprocess.py") && (function == "_wait" || function == "_communicate");
}

// With a timeout, Python's `subprocess` polls for its child between sleeps.
bool is_waiting_in_subprocess_module(const Process& process) {
  ModuleCache modules;
  auto address_space = open_address_space(process, modules);
  if (!address_space) return false;
  PythonCapture capture(*address_space);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    capture.record_frames(process.get_pid());
    if (const python::Stack* stack = capture.find_frames(process.get_pid()))
      return std::ranges::any_of(stack->frames, is_wait_frame);
  }
  return false;
}

bool may_be_polling(const std::optional<BlockedContext>& context, unwind::Memory& memory) {
  if (!context) return true;
  if (!context->system_call) return false;
  // During this call, the mask in /proc lacks the awaited signals.
  if (context->system_call == SYS_rt_sigtimedwait) return true;
  std::array<uint64_t, 6> arguments{};
  std::ranges::transform(arch::kArgumentRegisters, arguments.begin(),
                         [&](auto number) { return context->registers[number].value_or(0); });
  const CallType* type = find_call_type(*context->system_call, arguments);
  if (type == nullptr) return false;
  if (type->shape == Shape::kFutex) return arguments[3] != 0;  // Its timeout.
  return read_call_timeout_ms(memory, *type, arguments).value_or(UINT64_MAX) <= kMaxPollingIntervalMs;
}

bool is_notified_of_exits(const Process& process, pid_t thread_id) {
  const ThreadStatus status = read_thread_status(process, thread_id).value_or(ThreadStatus());
  if (((status.caught_signals | status.blocked_signals) >> (SIGCHLD - 1) & 1) != 0) return true;
  const auto is_waiting = [&](pid_t other) { return read_child_wait(process, other) == ChildWait::kExit; };
  const auto is_pidfd = [&](int descriptor) {
    return process.read_link(fmt::format("fd/{}", descriptor)).find("pidfd") != std::string::npos;
  };
  const std::vector<pid_t> no_ids;
  return std::ranges::any_of(process.list_threads().value_or(no_ids), is_waiting) ||
         std::ranges::any_of(list_ids(process.get_pinned_path("fd").c_str()).value_or(no_ids), is_pidfd);
}

}  // namespace

ChildWait read_child_wait(const Process& process, pid_t thread_id) {
  const auto text = process.read_thread_file(thread_id, "syscall");
  // Yama can deny `syscall`.
  if (!text)
    return process.read_thread_file(thread_id, "wchan") == "do_wait" ? ChildWait::kExit
                                                                     : ChildWait::kPossible;
  const auto number = parse_unsigned<uint64_t>(std::string_view(*text).substr(0, text->find(' ')));
  if (number && (*number == SYS_wait4 || *number == SYS_waitid)) return ChildWait::kExit;
  return number && std::ranges::count(kInputSystemCalls, *number) != 0 ? ChildWait::kInput : ChildWait::kNone;
}

ChildWait find_indirect_child_wait(const Process& process, pid_t thread_id, unwind::Memory& memory) {
  if (python::is_interpreter_path(process.read_link(fmt::format("task/{}/exe", thread_id))) &&
      is_waiting_in_subprocess_module(process))
    return ChildWait::kExit;
  const bool is_possible = may_be_polling(read_blocked_context(process, thread_id), memory) ||
                           is_notified_of_exits(process, thread_id);
  return is_possible ? ChildWait::kPossible : ChildWait::kNone;
}

}  // namespace tgfs::process
