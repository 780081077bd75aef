#include "provider/process/stopped_wrappers.h"

#include <sys/syscall.h>

#include <csignal>

#include "provider/arch/abi.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// For a wrapper that has been woken to act on its child's change. A parent that computes delays each resume
// by it.
constexpr Duration kWrapperTimeout = std::chrono::milliseconds(10);

ThreadStatus wait_until_idle(const Process& process) {
  ThreadStatus status;
  wait_until(kWrapperTimeout, [&] {
    status = read_thread_status_without_mutex(process, process.get_pid()).value_or(ThreadStatus());
    return status.state != 'R' || status.thread_count > 1;
  });
  return status;
}

bool has_stopped_itself(const Process& process) {
  const ThreadStatus status = wait_until_idle(process);
  if (status.state != 'T' || (status.shared_pending_signals & get_signal_bit(SIGSTOP)) != 0) return false;
  const BlockedContext context = read_blocked_context(process, process.get_pid()).value_or(BlockedContext());
  const auto has_stop_argument = [&](size_t index) {
    return context.registers[arch::kArgumentRegisters[index]] == uint64_t{SIGSTOP};
  };
  return (context.system_call == uint64_t{SYS_kill} && has_stop_argument(1)) ||
         (context.system_call == uint64_t{SYS_tgkill} && has_stop_argument(2));
}

// Unlike `stat`, `status` never waits for an execve.
Result<std::shared_ptr<Process>> open_parent(const Result<std::string>& status_text) {
  return status_text.and_then([](const std::string& text) {
    return Process::open_directory(
        static_cast<pid_t>(parse_leading_number(find_field(text, "PPid").value_or(""))));
  });
}

}  // namespace

bool has_stopped_parent(const Process& process) {
  const auto parent = open_parent(process.read_file("status"));
  return parent &&
         read_thread_status_without_mutex(**parent, (*parent)->get_pid()).value_or(ThreadStatus()).state ==
             'T';
}

Status resume_with_wrappers(const Process& process) {
  std::vector<std::shared_ptr<Process>> wrappers;
  // A wrapper stops itself only after its child.
  const auto status_text = process.read_file("status");
  const std::string_view state = status_text ? find_field(*status_text, "State").value_or("") : "";
  const bool may_be_stopped = !state.starts_with('R') && !state.starts_with('S');
  for (auto parent = open_parent(status_text); may_be_stopped && parent && has_stopped_itself(**parent);
       parent = open_parent(wrappers.back()->read_file("status")))
    wrappers.push_back(*parent);
  return process.send_signal(SIGCONT).map([&] {
    for (const auto& wrapper : wrappers) wrapper->try_send_signal(SIGCONT);
    // Each passes the signal on, which would end a later stop.
    for (const auto& wrapper : wrappers) wait_until_idle(*wrapper);
  });
}

}  // namespace tgfs::process
