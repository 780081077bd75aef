#include "provider/process/control.h"

#include <algorithm>
#include <csignal>

#include "base/common/control_command.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// Below the default deadline, so that the report names the cause and a following `resume` is not refused.
constexpr auto kStopTimeout = std::chrono::seconds(2);

Result<int> get_signal_number(const ControlCommand& command) {
  switch (command.kind) {
    case ControlCommand::Kind::kStop:
      return SIGSTOP;
    case ControlCommand::Kind::kResume:
      return SIGCONT;
    case ControlCommand::Kind::kKill:
      return SIGKILL;
    case ControlCommand::Kind::kSignal:
      return command.signal_number;
    default:
      return make_error(EINVAL, "only simulated processes take the command '{}'", command.line);
  }
}

bool is_stop_signal(int number) {
  return number == SIGSTOP || number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
}

// A ptrace stop does not count: the tracer decides when it ends.
Result<bool> is_stopped(const Process& process) {
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  bool has_live_thread = false;
  for (const pid_t thread_id : *thread_ids) {
    const auto status = read_thread_status(process, thread_id);
    if (!status && status.error().code != ESRCH) return forward_error(status);
    if (!status || status->has_exited()) continue;
    if (status->state != 'T') return false;
    has_live_thread = true;
  }
  if (!has_live_thread) return make_exited_error();
  return true;
}

Status wait_until_stopped(const Process& process) {
  Result<bool> stopped = false;
  const bool is_decided = wait_until(kStopTimeout, [&] {
    stopped = is_stopped(process);
    return stopped ? *stopped : stopped.error().code == ESRCH;
  });
  if (is_decided) return stopped ? Status() : forward_error(stopped);
  return make_error(EINPROGRESS,
                    "SIGSTOP was sent, but a thread has not stopped after {} s: it is in an uninterruptible "
                    "sleep or has a tracer",
                    kStopTimeout.count());
}

}  // namespace

Status ProcessController::apply_command(const ProcessPointer& process, std::string_view text) {
  const auto signal_number = parse_control_command(text).and_then(get_signal_number);
  if (!signal_number) return forward_error(signal_number);
  const auto stat = process->read_stat();
  if (!stat) return forward_error(stat);
  if (stat->is_zombie()) return make_exited_error();  // The kernel accepts signals for a zombie.
  if (*signal_number != SIGCONT && process->is_tgfs_daemon()) {
    return make_error(EPERM, "the process is a tgfs daemon, which takes only 'resume'");
  }
  // A process that another program stopped is not recorded, so it stays stopped after the session.
  if (is_stop_signal(*signal_number) && is_stopped(*process).value_or(false)) return {};
  return *signal_number == SIGSTOP ? stop_process(process) : send_signal(process, *signal_number);
}

Status ProcessController::stop_process(const ProcessPointer& process) {
  for (const pid_t thread_id : process->list_threads().value_or(std::vector<pid_t>())) {
    if (Status status = check_not_waiting_for_mount(*process, read_blocked_context(*process, thread_id));
        !status) {
      return status;
    }
  }
  return send_signal(process, SIGSTOP).and_then([&] { return wait_until_stopped(*process); });
}

Status ProcessController::send_signal(const ProcessPointer& process, int signal_number) {
  const std::lock_guard lock(mutex_);
  if (is_stop_signal(signal_number) && is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  bool is_new_stop = false;
  if (is_stop_signal(signal_number)) {
    // Releases the descriptors of processes that were killed while stopped.
    std::erase_if(stopped_processes_, [](const auto& entry) { return !entry.second->send_signal(0); });
    is_new_stop = stopped_processes_.emplace(process->get_key(), process).second;
    save_stop_record();  // Before the signal, so that a crash leaves no stop unrecorded.
  }
  Status status = process->send_signal(signal_number);
  const bool should_erase = status ? signal_number == SIGCONT || signal_number == SIGKILL : is_new_stop;
  if (should_erase && stopped_processes_.erase(process->get_key()) != 0) save_stop_record();
  return status;
}

void ProcessController::resume_stopped_processes() {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, process] : stopped_processes_) std::ignore = process->send_signal(SIGCONT);
  stopped_processes_.clear();
  save_stop_record();
  stop_record_.reset();
  is_shut_down_ = true;
}

void ProcessController::attach_stop_record(StopRecord record) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t key : record.load_keys()) {
    const auto process = Process::open(extract_pid(key));
    if (process && (*process)->get_key() == key) stopped_processes_.emplace(key, *process);
  }
  stop_record_ = std::move(record);
}

void ProcessController::delete_stop_record() {
  const std::lock_guard lock(mutex_);
  if (stop_record_) std::ignore = stop_record_->save_keys({});
  stop_record_.reset();
}

void ProcessController::save_stop_record() {
  if (!stop_record_) return;
  std::vector<uint64_t> keys;
  keys.reserve(stopped_processes_.size());
  for (const auto& [key, process] : stopped_processes_) keys.push_back(key);
  std::ignore = stop_record_->save_keys(keys);  // A full or read-only /tmp must not prevent a stop.
}

}  // namespace tgfs::process
