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
  Stop stop{process};
  if (lease_expiry != kNever) {
    auto lease = StopLease::create(*process, lease_expiry);
    if (!lease) return forward_error(lease);
    stop.lease.emplace(std::move(*lease));
  }
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  if (stop.lease && !lease_thread_.joinable()) {
    try {
      lease_thread_ = std::jthread([this](const std::stop_token& stop_token) { expire_leases(stop_token); });
    } catch (const std::system_error& error) {
      return make_error(EAGAIN, "cannot start the thread that ends stop leases: {}", error.what());
    }
  }
  // Releases the descriptors of processes that were killed while stopped.
  std::erase_if(stops_, [](const auto& entry) { return !entry.second.process->send_signal(0); });
  const bool was_recorded = stops_.erase(process->get_key()) != 0;
  stops_.emplace(process->get_key(), std::move(stop));
  // Before the signal, so that a crash leaves no stop unrecorded.
  if (was_recorded || lease_expiry == kNever) save_stop_record();
  Status status =
      send_and_log_signal(*process, signal_number, lease_expiry == kNever ? "on request" : "with a lease");
  if (!status && !was_recorded) {
    stops_.erase(process->get_key());
    save_stop_record();
  }
  has_new_lease_ = true;
  lease_added_.notify_one();
  return status;
}

Status ProcessController::send_other_signal(const Process& process, int signal_number) {
  const std::lock_guard lock(mutex_);
  Status status = send_and_log_signal(process, signal_number, "on request");
  if (!status || (signal_number != SIGCONT && signal_number != SIGKILL)) return status;
  if (const auto stop = stops_.extract(process.get_key()); stop && !stop.mapped().lease) save_stop_record();
  return {};
}

bool ProcessController::extend_stop(const Process& process, TimePoint expiry, bool is_new_holder) {
  const std::lock_guard lock(mutex_);
  remove_ended_stops();
  const auto position = stops_.find(process.get_key());
  if (position == stops_.end()) return false;
  std::optional<StopLease>& lease = position->second.lease;
  if (lease && expiry == kNever) {
    lease.reset();
    save_stop_record();
  }
  if (lease) lease->extend_to(expiry);
  if (lease && is_new_holder) lease->add_holder();
  return true;
}

bool ProcessController::release_lease(const Process& process) {
  const std::lock_guard lock(mutex_);
  remove_ended_stops();
  const auto position = stops_.find(process.get_key());
  if (position == stops_.end()) return false;
  if (std::optional<StopLease>& lease = position->second.lease; lease && !lease->remove_holder()) {
    std::ignore = send_and_log_signal(process, SIGCONT, "at the release of its lease");
    stops_.erase(position);
  }
  return true;
}

void ProcessController::remove_ended_stops() {
  const auto has_ended = [](const auto& entry) {
    return was_resumed_since(*entry.second.process, entry.second.confirmation_time);
  };
  if (std::erase_if(stops_, has_ended) != 0) save_stop_record();
}

void ProcessController::expire_leases(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    remove_ended_stops();
    TimePoint next_expiry = kNever;
    std::erase_if(stops_, [&](const auto& entry) {
      const auto& [process, lease, confirmation_time] = entry.second;
      if (!lease) return false;
      if (lease->get_expiry() > Clock::now()) {
        next_expiry = std::min(next_expiry, lease->get_expiry());
        return false;
      }
      std::ignore = send_and_log_signal(*process, SIGCONT, "at the end of its lease");
      return true;
    });
    lease_added_.wait_until(lock, stop_token, next_expiry,
                            [this] { return std::exchange(has_new_lease_, false); });
  }
}

void ProcessController::resume_stopped_processes() {
  const std::lock_guard lock(mutex_);
  remove_ended_stops();
  for (const auto& [key, stop] : stops_)
    std::ignore = send_and_log_signal(*stop.process, SIGCONT, "at shutdown");
  stops_.clear();
  save_stop_record();
  stop_record_.reset();
  is_shut_down_ = true;
}

void ProcessController::attach_stop_record(StopRecord record) {
  const std::lock_guard lock(mutex_);
  for (const ProcessPointer& process : record.open_processes())
    stops_.emplace(process->get_key(), Stop{process});
  stop_record_ = std::move(record);
}

void ProcessController::leave_processes_stopped() {
  const std::lock_guard lock(mutex_);
  stops_.clear();
  save_stop_record();
  stop_record_.reset();
}

void ProcessController::save_stop_record() {
  if (!stop_record_) return;
  std::vector<uint64_t> keys;
  for (const auto& [key, stop] : stops_) {
    if (!stop.lease) keys.push_back(key);  // A lease ends with this process.
  }
  std::ignore = stop_record_->save_keys(keys);  // A full or read-only /tmp must not prevent a stop.
}

}  // namespace tgfs::process
