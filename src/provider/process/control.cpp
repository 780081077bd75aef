#include "provider/process/control.h"

#include <algorithm>
#include <csignal>

#include "base/common/control_command.h"
#include "base/common/event_log.h"
#include "provider/process/polling.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

// Below the default deadline, so that the report names the cause and a following `resume` is not refused.
constexpr auto kStopTimeout = std::chrono::seconds(2);

Result<int> get_signal_number(const ControlCommand& command) {
  switch (command.kind) {
    case ControlCommand::Kind::kStop:
    case ControlCommand::Kind::kStopFor:
    case ControlCommand::Kind::kRenew:
    case ControlCommand::Kind::kRelease:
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

Status send_and_log_signal(const Process& process, int signal_number, std::string_view cause) {
  const std::string action = signal_number == SIGCONT   ? "resumed"
                             : signal_number == SIGSTOP ? "stopped"
                                                        : fmt::format("sent signal {} to", signal_number);
  return process.send_signal(signal_number).map([&] {
    log_event("{} PID {} {}", action, process.get_pid(), cause);
  });
}

}  // namespace

Status ProcessController::apply_command(const ProcessPointer& process, std::string_view text) {
  const auto command = parse_control_command(text);
  const auto signal_number = command.and_then(get_signal_number);
  if (!signal_number) return forward_error(signal_number);
  const auto stat = process->read_stat();
  if (!stat) return forward_error(stat);
  if (stat->is_zombie()) return make_exited_error();  // The kernel accepts signals for a zombie.
  if (*signal_number != SIGCONT && process->is_tgfs_daemon()) {
    return make_error(EPERM, "the process is a tgfs daemon, which takes only 'resume'");
  }
  if (!is_stop_signal(*signal_number)) return send_other_signal(*process, *signal_number);

  const TimePoint expiry = Clock::now() + command->lease_duration;
  if (command->kind == ControlCommand::Kind::kRenew) return change_lease(*process, expiry);
  if (command->kind == ControlCommand::Kind::kRelease) return change_lease(*process, std::nullopt);
  return stop_process(process, *signal_number,
                      command->kind == ControlCommand::Kind::kStopFor ? expiry : kNever);
}

Status ProcessController::change_lease(const Process& process, std::optional<TimePoint> expiry) {
  const auto check_stopped = [&] {
    return read_stop_state(process).and_then(
        [](StopState state) { return state == StopState::kRunning ? make_no_lease_error() : Status(); });
  };
  const Status status = check_stopped();
  // A release does not depend on a readable state.
  const bool has_stop =
      expiry ? status && extend_stop(process, *expiry, /*is_new_holder=*/false) : release_lease(process);
  // The second check detects a lease that expired after the first.
  return has_stop ? Status() : status.and_then(check_stopped);
}

Status ProcessController::stop_process(const ProcessPointer& process, int signal_number,
                                       TimePoint lease_expiry) {
  // A debugger's stop serves a snapshot, but a `stop` must outlast it.
  const auto needs_signal = [&](StopState state) {
    return state == StopState::kRunning || (state == StopState::kDebugged && lease_expiry == kNever);
  };
  // A process that another program stopped is not recorded, so it stays stopped after the session. The second
  // check detects a lease that expired after the first.
  Result<StopState> state = read_stop_state(*process);
  if (state && !needs_signal(*state) && !extend_stop(*process, lease_expiry, /*is_new_holder=*/true))
    state = read_stop_state(*process);
  if (!state) return forward_error(state);
  if (*state == StopState::kStopping) return wait_until_stopped(*process);
  if (!needs_signal(*state)) return {};
  if (signal_number != SIGSTOP) return send_stop_signal(process, signal_number, lease_expiry);
  for (const pid_t thread_id : process->list_threads().value_or(std::vector<pid_t>())) {
    if (Status status = check_not_waiting_for_mount(*process, read_blocked_context(*process, thread_id));
        !status) {
      return status;
    }
  }
  return send_stop_signal(process, SIGSTOP, lease_expiry).and_then([&] {
    return wait_until_stopped(*process);
  });
}

Status ProcessController::wait_until_stopped(const Process& process) {
  Result<StopState> state;
  const bool is_decided = wait_until(kStopTimeout, [&] {
    state = read_stop_state(process);
    return state ? *state == StopState::kStopped : state.error().code == ESRCH;
  });
  if (!is_decided) {
    return make_error(
        EINPROGRESS,
        "SIGSTOP was sent, but a thread has not stopped after {} s: it is in an uninterruptible "
        "sleep or has a tracer",
        kStopTimeout.count());
  }
  if (!state) return forward_error(state);
  const std::lock_guard lock(mutex_);
  if (const auto stop = stops_.find(process.get_key()); stop != stops_.end())
    stop->second.confirmation_time = Clock::now();
  return {};
}

Status ProcessController::send_stop_signal(const ProcessPointer& process, int signal_number,
                                           TimePoint lease_expiry) {
  const auto lease = lease_expiry == kNever ? StopLease() : create_stop_lease(*process);
  if (!lease) return forward_error(lease);
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  if (*lease && !lease_thread_.joinable()) {
    try {
      lease_thread_ = std::jthread([this](const std::stop_token& stop_token) { expire_leases(stop_token); });
    } catch (const std::system_error& error) {
      return make_error(EAGAIN, "cannot start the thread that ends stop leases: {}", error.what());
    }
  }
  // Before the signal, so that a crash leaves no stop unrecorded. A lease ends with this process.
  if (const auto previous = stops_.find(process->get_key()); previous != stops_.end()) remove_stop(previous);
  const auto stop = stops_.emplace(process->get_key(), Stop{process, *lease, lease_expiry}).first;
  if (stop_record_ && !*lease) stop_record_->save_key(stop->first, /*is_stopped=*/true);
  if (lease_expiry < std::exchange(next_expiry_, std::min(next_expiry_, lease_expiry)))
    lease_added_.notify_one();
  Status status = send_and_log_signal(*process, signal_number, *lease ? "with a lease" : "on request");
  if (!status) remove_stop(stop);
  return status;
}

Status ProcessController::send_other_signal(const Process& process, int signal_number) {
  const std::lock_guard lock(mutex_);
  Status status = send_and_log_signal(process, signal_number, "on request");
  if (!status || (signal_number != SIGCONT && signal_number != SIGKILL)) return status;
  if (const auto stop = stops_.find(process.get_key()); stop != stops_.end()) remove_stop(stop);
  return {};
}

bool ProcessController::extend_stop(const Process& process, TimePoint expiry, bool is_new_holder) {
  const std::lock_guard lock(mutex_);
  const auto position = find_stop(process);
  if (position == stops_.end()) return false;
  auto& [key, stop] = *position;
  stop.expiry = std::max(stop.expiry, expiry);
  if (is_new_holder) ++stop.holder_count;
  if (expiry != kNever || !stop.lease) return true;
  if (stop_record_) stop_record_->save_key(key, /*is_stopped=*/true);
  stop.lease.reset();
  return true;
}

bool ProcessController::release_lease(const Process& process) {
  const std::lock_guard lock(mutex_);
  const auto stop = find_stop(process);
  if (stop == stops_.end()) return false;
  if (stop->second.lease && --stop->second.holder_count == 0)
    resume_process(stop, "at the release of its lease");
  return true;
}

ProcessController::Stops::iterator ProcessController::find_stop(const Process& process) {
  const auto stop = stops_.find(process.get_key());
  if (stop == stops_.end() || !was_resumed_since(process, stop->second.confirmation_time)) return stop;
  remove_stop(stop);
  return stops_.end();
}

void ProcessController::resume_process(Stops::iterator stop, std::string_view cause) {
  if (!was_resumed_since(*stop->second.process, stop->second.confirmation_time))
    std::ignore = send_and_log_signal(*stop->second.process, SIGCONT, cause);
  remove_stop(stop);
}

void ProcessController::remove_stop(Stops::iterator stop) {
  if (stop_record_ && !stop->second.lease) stop_record_->save_key(stop->first, /*is_stopped=*/false);
  stops_.erase(stop);
  if (stop_record_ && stops_.empty()) stop_record_->discard(/*should_resume=*/false);
}

void ProcessController::expire_leases(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    TimePoint expiry = kNever;
    for (auto stop = stops_.begin(); stop != stops_.end();) {
      if (stop->second.expiry <= Clock::now()) {
        resume_process(stop++, "at the end of its lease");
      } else {
        expiry = std::min(expiry, stop++->second.expiry);
      }
    }
    next_expiry_ = expiry;
    lease_added_.wait_until(lock, stop_token, expiry, [&] { return next_expiry_ < expiry; });
  }
}

void ProcessController::remove_exited_processes() {
  const std::lock_guard lock(mutex_);
  for (auto next = stops_.begin(); next != stops_.end();) {
    if (const auto stop = next++; stop->second.process->has_exited()) remove_stop(stop);
  }
}

void ProcessController::resume_stopped_processes() {
  const std::lock_guard lock(mutex_);
  while (!stops_.empty()) resume_process(stops_.begin(), "at shutdown");
  is_shut_down_ = true;
}

void ProcessController::attach_stop_record(StopRecord record) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t key : record.load_keys()) {
    if (const auto process = Process::reopen(key)) stops_.emplace(key, Stop{*process});
  }
  if (stops_.empty()) record.discard(/*should_resume=*/false);
  stop_record_ = std::move(record);
}

void ProcessController::leave_processes_stopped() {
  const std::lock_guard lock(mutex_);
  while (!stops_.empty()) remove_stop(stops_.begin());
  stop_record_.reset();
}

}  // namespace tgfs::process
