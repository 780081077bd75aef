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
// A stopped thread uses less CPU time than this, and than the second for each wake-up by a tracer.
constexpr Duration kMaxStoppedCpuTime = std::chrono::milliseconds(20);
constexpr Duration kMaxWakeupCpuTime = std::chrono::microseconds(200);
// A debugger stays attached for longer than this.
constexpr Duration kDebuggerPollInterval = std::chrono::milliseconds(10);
constexpr Duration kHandlerTimeout = std::chrono::milliseconds(700);
constexpr Duration kTraceStopObservationTime = std::chrono::milliseconds(100);
// A traced thread sleeps less often than this on its way into a group stop.
constexpr uint64_t kMinSleepCountAfterResume = 4;
// After a longer gap between two polls, as in a paused node server, a debugger may have been missed.
constexpr Duration kMaxObservationGap = std::chrono::milliseconds(500);
// A lock, and the pipe of a lease.
constexpr size_t kDescriptorsPerStop = 3;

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

bool is_blocked_in_all_threads(const Process& process, int signal_number) {
  return std::ranges::all_of(
      process.list_threads().value_or(std::vector{process.get_pid()}), [&](pid_t thread_id) {
        const auto status = read_thread_status(process, thread_id);
        return status &&
               (status->has_exited() || (status->blocked_signals & get_signal_bit(signal_number)) != 0);
      });
}

// False if the process ignores the signal, or handles or blocks it and is stopped already.
bool may_cause_stop(const Process& process, int signal_number) {
  if (signal_number == SIGSTOP) return true;
  const ThreadStatus status = read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
  return is_stop_signal(signal_number) && (status.ignored_signals & get_signal_bit(signal_number)) == 0 &&
         (((status.caught_signals & get_signal_bit(signal_number)) == 0 &&
           !is_blocked_in_all_threads(process, signal_number)) ||
          read_stop_state(process).value_or(StopState::kRunning) == StopState::kRunning);
}

// Also true while a debugger runs the process. False before Linux 5.17, and once the parent has waited for
// the stop.
bool is_in_group_stop(const Process& process) {
  return process.read_stat().value_or(ProcessStat()).has_stop_signal();
}

// For a process in the state kDebugged. False if its tracer keeps continuing it, as strace does.
bool is_in_lasting_trace_stop(const Process& process) {
  if (is_in_group_stop(process)) return true;
  const auto read_statuses = [&] {
    const ThreadStatus thread = read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
    const auto tracer = Process::open_directory(thread.tracer_id).and_then([&](const auto& pinned) {
      return read_thread_status(*pinned, thread.tracer_id);
    });
    return std::pair(thread, tracer.value_or(ThreadStatus()));
  };
  const auto statuses = read_statuses();
  return statuses.first.state == 't' && statuses.second.state == 'S' &&
         !wait_until(kTraceStopObservationTime, [&] { return read_statuses() != statuses; });
}

// SIGCONT stays pending during a debugger's stop. It has ended all other stops, because a later one would
// have discarded it.
bool is_resume_pending(const Process& process) { return has_pending_signal(process, SIGCONT); }

// A stop keeps descriptors, and must leave enough for its `resume`.
Status check_descriptor_reserve(size_t stop_count) {
  constexpr int64_t kMinFreeCount = 48;
  const int64_t limit = sysconf(_SC_OPEN_MAX);
  // A new descriptor has the lowest free number, so the search ends soonest from the top.
  int64_t free_count = 0;
  for (int64_t number = limit - 1; number >= 0 && free_count < kMinFreeCount; --number)
    free_count += fcntl(static_cast<int>(number), F_GETFD) < 0 ? 1 : 0;
  if (free_count >= kMinFreeCount) return {};
  return make_error(EMFILE,
                    "{} stops leave too few of {} descriptors to resume them; raise the hard `ulimit -n`",
                    stop_count, limit);
}

Status send_and_log_signal(const Process& process, int signal_number, std::string_view cause) {
  // A tracer can deliver SIGSTOP.
  if (process.get_pid() == 1 &&
      (signal_number == SIGKILL ||
       (signal_number == SIGSTOP && read_thread_status(process, 1).value_or(ThreadStatus()).tracer_id == 0)))
    return make_error(EPERM, "Linux discards signal {} for PID 1 of the node server's PID namespace",
                      signal_number);
  const std::string action = signal_number == SIGCONT   ? "resumed"
                             : signal_number == SIGSTOP ? "stopped"
                                                        : fmt::format("sent signal {} to", signal_number);
  return process.send_signal(signal_number).map([&] {
    log_event("{} PID {} {}", action, process.get_pid(), cause);
  });
}

}  // namespace

Status ProcessController::apply_command(const ProcessPointer& process, std::string_view text,
                                        LeaseOwner owner, std::span<const LeaseOwner> open_owners) {
  const auto command = parse_control_command(text);
  const auto signal_number = command.and_then(get_signal_number);
  if (!signal_number) return forward_error(signal_number);
  const auto stat = process->read_stat();
  if (!stat) return forward_error(stat);
  if (stat->is_zombie()) return make_exited_error();  // The kernel accepts signals for a zombie.
  if (*signal_number != SIGCONT && process->is_tgfs_daemon()) {
    return make_error(EPERM, "the process is a tgfs daemon, which takes only 'resume'");
  }
  if (!may_cause_stop(*process, *signal_number)) return send_other_signal(*process, *signal_number);

  const TimePoint expiry = Clock::now() + command->lease_duration;
  if (command->kind == ControlCommand::Kind::kRenew)
    return change_lease(*process, owner, open_owners, expiry);
  if (command->kind == ControlCommand::Kind::kRelease)
    return change_lease(*process, owner, open_owners, std::nullopt);
  return stop_process(process, *signal_number, owner,
                      command->kind == ControlCommand::Kind::kStopFor ? expiry : kNever);
}

void ProcessController::finish_rank_command(const Process& process, const QualifiedRank& rank,
                                            std::string_view text) {
  std::unique_lock lock(mutex_);
  if (parse_control_command(text).and_then(get_signal_number) != SIGCONT) {
    if (const auto stop = stops_.find(process.get_key()); stop != stops_.end()) stop->second.rank = rank;
    return;
  }
  std::vector<ProcessPointer> predecessors;
  for (auto& [key, stop] : stops_) {
    if (key < process.get_key() && stop.rank == rank && !was_resumed(stop))
      predecessors.push_back(stop.hold->get_process().shared_from_this());
  }
  lock.unlock();
  for (const ProcessPointer& predecessor : predecessors)
    std::ignore = send_other_signal(*predecessor, SIGCONT);
}

Status ProcessController::change_lease(const Process& process, LeaseOwner owner,
                                       std::span<const LeaseOwner> open_owners,
                                       std::optional<TimePoint> expiry) {
  const auto check_stopped = [&] {
    return read_stop_state(process).and_then(
        [](StopState state) { return state == StopState::kRunning ? make_no_lease_error() : Status(); });
  };
  const auto state_lock = expiry ? std::nullopt : lock_stop_state(process);
  Status status = check_stopped();
  // A release does not depend on a readable state.
  if (!status && expiry) return status;
  std::unique_lock lock(mutex_);
  const auto stop = find_stop(process);
  if (stop == stops_.end()) {
    const auto will_be_retried = [&] { return !status && status.error().code == EMFILE; };
    if (will_be_retried()) return status;
    LeaseSet& leases = external_leases_[process.get_key()].leases;
    if (!expiry) leases.release_lease(owner, open_owners);
    const bool has_expired = expiry && !leases.renew_lease(owner, open_owners, *expiry);
    lock.unlock();
    status = status.and_then(check_stopped);  // Detects a lease that expired after the first check.
    if (!expiry && will_be_retried()) return {};
    return status && has_expired ? make_expired_lease_error() : status;
  }
  if (stop->second.is_permanent && owner == kNoLeaseOwner) return {};
  LeaseSet& leases = stop->second.leases;
  if (expiry && !(leases.renew_lease(owner, open_owners, *expiry) &&
                  (stop->second.is_permanent || stop->second.hold->set_expiry(leases.get_expiry()))))
    return make_expired_lease_error();
  if (!expiry) leases.release_lease(owner, open_owners);
  if (stop->second.is_permanent) return {};
  if (leases.get_expiry() > Clock::now()) {
    update_expiry(stop->second);
  } else {
    const bool has_gap = stop->second.has_gap;
    resume_process(stop, "at the release of its lease");
    // A snapshot must not count as that of a stopped process.
    if (has_gap && owner != kNoLeaseOwner) return make_no_lease_error();
  }
  return {};
}

Status ProcessController::stop_process(const ProcessPointer& process, int signal_number, LeaseOwner owner,
                                       TimePoint lease_expiry) {
  // A debugger's stop serves a snapshot, but a `stop` must outlast it. A pending SIGCONT would hide a later
  // `resume`, and only a stop signal discards it.
  const bool accepts_trace_stop = lease_expiry != kNever &&
                                  read_stop_state(*process) == StopState::kDebugged &&
                                  !is_resume_pending(*process) && is_in_lasting_trace_stop(*process);
  const auto needs_signal = [&](StopState state) {
    return state == StopState::kRunning || (state == StopState::kDebugged && !accepts_trace_stop);
  };
  FileDescriptor state_lock = lock_stop_state(*process).value_or(FileDescriptor());
  // A process that another program stopped is not recorded, so it stays stopped after the session.
  Result<StopState> state = read_stop_state(*process);
  const bool is_debugged_lease = state == StopState::kDebugged && lease_expiry != kNever;
  // A stop that preceded the debugger outlasts it. A second signal would stay pending, and the other holders
  // would take it for another program's.
  const bool joins_debugged_stop =
      state == StopState::kDebugged && signal_number == SIGSTOP && is_in_group_stop(*process);
  if (state && (!needs_signal(*state) || is_debugged_lease || joins_debugged_stop)) {
    const Result<bool> is_extended = extend_stop(process, owner, lease_expiry, *state, !needs_signal(*state));
    if (!is_extended) return forward_error(is_extended);
    if (*is_extended && is_debugged_lease) return {};
    if (*is_extended && (*state == StopState::kStopped || joins_debugged_stop)) {
      Status status = wait_until_stopped(*process, std::move(state_lock), lease_expiry);
      if (status || status.error().code != EINPROGRESS || !joins_debugged_stop) return status;
      return make_error(EINPROGRESS,
                        "the process is in an earlier stop, but its debugger can run it until the detach");
    }
    if (!*is_extended) state = read_stop_state(*process);  // A lease may have expired after the first check.
  }
  if (!state) return forward_error(state);
  if (*state == StopState::kStopping)
    return wait_until_stopped(*process, std::move(state_lock), lease_expiry);
  if (!needs_signal(*state)) return {};
  const bool is_new_stop = *state == StopState::kRunning || is_resume_pending(*process);
  if (is_new_stop) remove_from_other_records(*process);
  const auto origin = is_new_stop ? StopHold::Origin::kNewStop : StopHold::Origin::kRepeatedStop;
  if (signal_number != SIGSTOP) return send_stop_signal(process, signal_number, origin, owner, lease_expiry);
  for (const pid_t thread_id : process->list_threads().value_or(std::vector<pid_t>())) {
    if (Status status = check_not_waiting_for_mount(*process, read_blocked_context(*process, thread_id));
        !status) {
      return status;
    }
  }
  return send_stop_signal(process, SIGSTOP, origin, owner, lease_expiry).and_then([&] {
    // No thread runs, and the first that the tracer continues takes the signal.
    if (state == StopState::kDebugged && lease_expiry != kNever) return Status();
    return wait_until_stopped(*process, std::move(state_lock), lease_expiry);
  });
}

Status ProcessController::wait_until_stopped(const Process& process, FileDescriptor state_lock,
                                             TimePoint lease_expiry) {
  Result<StopState> state;
  const TimePoint unlock_time = Clock::now() + kStateLockTimeout / 2;
  const bool is_decided = wait_until(kStopTimeout, [&] {
    if (Clock::now() > unlock_time) state_lock.reset();
    state = read_stop_state(process);
    if (state == StopState::kRunning && Clock::now() > lease_expiry) return true;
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
  if (*state == StopState::kRunning)
    return make_error(EINPROGRESS, "the lease expired before every thread was seen to be stopped");
  const Confirmation confirmation = read_confirmation(process);
  state_lock.reset();
  bool has_other_holder = false;
  std::unique_lock lock(mutex_);
  if (const auto stop = stops_.find(process.get_key()); stop != stops_.end()) {
    has_other_holder = stop->second.hold->has_other_holder();
    confirm_stop(stop->second, confirmation);
  }
  lock.unlock();
  // Until the other session's watchdog has seen this hold, a crash of either session can resume the process.
  if (has_other_holder) std::this_thread::sleep_for(3 * LeaseWatchdog::kCheckInterval);
  return {};
}

void ProcessController::confirm_stop(Stop& stop, const Confirmation& confirmation) {
  stop.confirmation = confirmation;
  if (stop.signal_number != 0) remove_signaled_process(stop.hold->get_process().get_key());
  stop.hold->confirm_stop();
  if (!has_pending_signal(stop.hold->get_process(), stop.signal_number != 0 ? stop.signal_number : SIGSTOP,
                          /*default_value=*/true))
    stop.hold->confirm_delivery();
  stop.hold->observe_other_holders();
  stop.handler_deadline = kNever;
  start_observation();
}

void ProcessController::start_observation() {
  try {
    start_lease_thread();
  } catch (const std::system_error& error) {
    log_event("cannot start the thread that observes stopped processes: {}", error.what());
  }
  schedule_wakeup(Clock::now() + kDebuggerPollInterval);
}

ProcessController::Confirmation ProcessController::read_confirmation(const Process& process) {
  const pid_t pid = process.get_pid();
  return {Clock::now(), read_thread_cpu_time(process, pid),
          read_thread_status(process, pid).value_or(ThreadStatus()).sleep_count,
          read_blocked_context(process, pid)};
}

void ProcessController::observe_main_thread(Stop& stop) {
  if (!stop.confirmation) return;
  const Process& process = stop.hold->get_process();
  Confirmation& confirmation = *stop.confirmation;
  const TimePoint previous_time = std::exchange(confirmation.observation_time, Clock::now());
  // An attach wakes the thread.
  const SchedulerCounters counters = read_scheduler_counters(process, process.get_pid());
  if (std::exchange(confirmation.counters, counters) == counters && counters.run_count != 0 &&
      !confirmation.may_be_debugged)
    return;
  const ThreadStatus status = read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
  confirmation.has_left_stop |= status.state == 'S' && status.tracer_id == 0;
  if (confirmation.has_left_stop) return;
  if (Clock::now() - previous_time > kMaxObservationGap ||
      (status.tracer_id != 0 && is_debugger(status.tracer_id))) {
    confirmation.may_be_debugged = true;
    confirmation.cpu_time = counters.cpu_time;
    confirmation.sleep_count = status.sleep_count;
  }
  confirmation.has_left_stop = status.state == 'R' && status.tracer_id == 0 &&
                               confirmation.has_computed(counters.cpu_time, status.sleep_count);
  if (!confirmation.may_be_debugged || status.state != 'T') return;
  const TimePoint stop_time = confirmation.time;
  confirmation = read_confirmation(process);
  confirmation.time = stop_time;
}

bool ProcessController::has_left_traced_stop(Stop& stop) {
  const Process& process = stop.hold->get_process();
  const auto read_status = [&] {
    return read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
  };
  ThreadStatus thread = read_status();
  // In another state, an execve could block is_in_group_stop.
  if (thread.state != 't' && (thread.state != 'S' || !stop.has_rested_under_tracer)) return false;
  if (is_in_group_stop(process)) {
    if (std::exchange(stop.traced_sleep_count, thread.sleep_count) != thread.sleep_count ||
        thread.state != 't')
      stop.traced_stop_time = Clock::now();
    stop.has_rested_under_tracer = Clock::now() >= stop.traced_stop_time + kTraceStopObservationTime;
    return false;
  }
  if (!stop.has_rested_under_tracer) return false;
  thread = read_status();
  // SIGCONT would have woken the thread, so its parent has only waited for the stop.
  if (thread.state == 't' && thread.sleep_count == stop.traced_sleep_count)
    stop.has_rested_under_tracer = false;
  return thread.state == 'S' || thread.sleep_count >= stop.traced_sleep_count + kMinSleepCountAfterResume;
}

bool ProcessController::was_resumed(Stop& stop) {
  if (stop.hold->is_obsolete() || is_resume_pending(stop.hold->get_process())) return true;
  if (!stop.confirmation) return has_left_traced_stop(stop);
  const Process& process = stop.hold->get_process();
  const Confirmation& first = *stop.confirmation;
  if (was_resumed_since(process, first.time)) return true;
  observe_main_thread(stop);
  if (first.has_left_stop) return true;
  const Confirmation last = read_confirmation(process);
  // A counter is 0 if it was unreadable.
  const auto status = read_thread_status(process, process.get_pid());
  if (!status || status->has_exited() || first.may_be_debugged || first.sleep_count == 0 ||
      first.cpu_time == Duration() || last.sleep_count < first.sleep_count)
    return false;
  return (first.context && last.context && first.context != last.context) ||
         first.has_computed(last.cpu_time, last.sleep_count);
}

bool ProcessController::Confirmation::has_computed(Duration later_cpu_time,
                                                   uint64_t later_sleep_count) const {
  const auto wakeup_count = static_cast<int64_t>(later_sleep_count - sleep_count);
  return sleep_count != 0 && cpu_time != Duration() && wakeup_count >= 0 &&
         later_cpu_time - cpu_time > kMaxStoppedCpuTime + wakeup_count * kMaxWakeupCpuTime;
}

Status ProcessController::send_stop_signal(const ProcessPointer& process, int signal_number,
                                           StopHold::Origin origin, LeaseOwner owner,
                                           TimePoint lease_expiry) {
  const std::lock_guard lock(mutex_);
  if (const auto previous = stops_.find(process->get_key()); previous != stops_.end()) {
    if (!previous->second.confirmation) origin = StopHold::Origin::kRepeatedStop;
    remove_stop(previous);
  }
  // Before the signal, so that a crash leaves no stop unrecorded.
  if (Status added = add_stop(process, origin, owner, lease_expiry); !added) return added;
  Status status =
      send_and_log_signal(*process, signal_number, lease_expiry != kNever ? "with a lease" : "on request");
  const auto stop = stops_.find(process->get_key());
  // The watchdog has ended the lease if this process was paused before the signal.
  if (stop->second.lease && stop->second.hold->has_ended()) process->try_send_signal(SIGCONT);
  if (signal_number != SIGSTOP) {
    stop->second.signal_number = signal_number;
    const ThreadStatus thread = read_thread_status(*process, process->get_pid()).value_or(ThreadStatus());
    if ((thread.caught_signals & get_signal_bit(signal_number)) != 0) add_signaled_process(process);
    stop->second.handler_deadline = Clock::now() + kHandlerTimeout;
  }
  start_observation();
  if (!status) remove_stop(stop);
  return status;
}

Status ProcessController::add_stop(const ProcessPointer& process, StopHold::Origin origin, LeaseOwner owner,
                                   TimePoint expiry) {
  if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  if (Status status = check_descriptor_reserve(stops_.size()); !status) return status;
  const auto hold = StopHold::create(process, origin, expiry);
  if (!hold) return forward_error(hold);
  Stop stop{*hold};
  return add_holder(stop, owner, expiry).map([&] {
    stops_.emplace(process->get_key(), std::move(stop));
    PolledFile::set_reserved_count(kDescriptorsPerStop * stops_.size());
  });
}

Status ProcessController::add_holder(Stop& stop, LeaseOwner owner, TimePoint expiry) {
  if (stop.is_permanent) {
    // `renew` then tells this stop from one that follows a `resume`.
    if (expiry != kNever) stop.leases.add_lease(owner, expiry);
    return {};
  }
  if (expiry == kNever) {
    const uint64_t key = stop.hold->get_process().get_key();
    const Status saved = stop_record_ ? stop_record_->save_key(key, /*is_stopped=*/true) : Status();
    if (!saved) update_expiry(stop);
    return saved.map([&] {
      stop.is_permanent = true;
      stop.hold->set_expiry(kNever);
      stop.lease.reset();
    });
  }
  try {
    start_lease_thread();
    const auto lease = stop.lease ? stop.lease : watchdog_.create_stop_lease(stop.hold);
    if (!lease) return forward_error(lease);
    stop.lease = *lease;
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot start the thread that ends stop leases: {}", error.what());
  }
  stop.leases.add_lease(owner, expiry);
  update_expiry(stop);
  return {};
}

void ProcessController::start_lease_thread() {
  if (!lease_thread_.joinable())
    lease_thread_ = std::jthread([this](const std::stop_token& stop_token) { expire_leases(stop_token); });
}

void ProcessController::schedule_wakeup(TimePoint time) {
  if (time >= next_expiry_) return;
  next_expiry_ = time;
  lease_added_.notify_one();
}

void ProcessController::update_expiry(Stop& stop) {
  stop.hold->set_expiry(stop.leases.get_expiry());
  schedule_wakeup(stop.hold->get_expiry());
}

Status ProcessController::send_other_signal(const Process& process, int signal_number) {
  std::unique_lock lock(mutex_);
  Status status = send_and_log_signal(process, signal_number, "on request");
  // The process may unblock the signal after its lease.
  if (status && is_stop_signal(signal_number) && stops_.contains(process.get_key()) &&
      is_blocked_in_all_threads(process, signal_number))
    add_signaled_process(process.shared_from_this());
  if (!status || (signal_number != SIGCONT && signal_number != SIGKILL)) return status;
  remove_signaled_process(process.get_key());
  external_leases_.erase(process.get_key());
  if (const auto stop = stops_.find(process.get_key()); stop != stops_.end()) remove_stop(stop);
  lock.unlock();
  if (signal_number == SIGCONT) remove_from_other_records(process);
  return {};
}

void ProcessController::remove_from_other_records(const Process& process) {
  std::unique_lock lock(mutex_);
  const std::optional<StopRecord> record = stop_record_;
  if (record && has_unadopted_stops_ && !stops_.contains(process.get_key()))
    std::ignore = record->save_key(process.get_key(), /*is_stopped=*/false);
  lock.unlock();
  if (record) record->remove_from_other_records(process.get_key());
}

void ProcessController::add_signaled_process(const ProcessPointer& process) {
  signaled_processes_[process->get_key()] = process;
  if (stop_record_)
    std::ignore = stop_record_->save_key(process->get_key() | StopRecord::kSignaledFlag, /*is_stopped=*/true);
}

void ProcessController::remove_signaled_process(uint64_t key) {
  if (signaled_processes_.erase(key) == 0 || !stop_record_) return;
  std::ignore = stop_record_->save_key(key | StopRecord::kSignaledFlag, /*is_stopped=*/false);
  discard_empty_record();
}

void ProcessController::discard_empty_record() {
  if (stop_record_ && stops_.empty() && signaled_processes_.empty() && !has_unadopted_stops_)
    stop_record_->discard(/*should_resume=*/false);
}

Result<bool> ProcessController::extend_stop(const ProcessPointer& process, LeaseOwner owner, TimePoint expiry,
                                            StopState state, bool accepts_external_stop) {
  const std::lock_guard lock(mutex_);
  auto stop = find_stop(*process);
  if (stop != stops_.end() &&
      !stop->second.hold->set_expiry(std::max(stop->second.hold->get_expiry(), expiry)))
    remove_stop(std::exchange(stop, stops_.end()));  // Waits until the watchdog has ended it.
  const bool is_recorded =
      stop == stops_.end() &&
      (state == StopState::kStopped || (state == StopState::kDebugged && is_in_group_stop(*process))) &&
      stop_record_ && stop_record_->is_in_other_record(process->get_key(), StopRecord::kMaxListingAge);
  if (stop == stops_.end() && !is_recorded &&
      (!StopHold::has_holder(*process) || is_resume_pending(*process))) {
    if (accepts_external_stop && expiry != kNever) {
      ExternalStop& external_stop = external_leases_[process->get_key()];
      external_stop.leases.add_lease(owner, expiry);
      const pid_t tracer_id =
          read_thread_status(*process, process->get_pid()).value_or(ThreadStatus()).tracer_id;
      if (tracer_id != 0 && is_debugger(tracer_id)) {
        external_stop.debugged_process = process;
        start_observation();
      }
    }
    return false;
  }
  if (stop != stops_.end()) return add_holder(stop->second, owner, expiry).map([] { return true; });
  // Under a debugger, the signal of a holder stays pending.
  const bool inherits_signal =
      state == StopState::kDebugged && has_pending_signal(*process, SIGSTOP, /*default_value=*/true);
  const auto origin = inherits_signal ? StopHold::Origin::kRepeatedStop : StopHold::Origin::kExistingStop;
  return add_stop(process, origin, owner, expiry).map([&] {
    StopHold& hold = *stops_.at(process->get_key()).hold;
    if (is_recorded) hold.record_permanent_holder();
    if (state == StopState::kDebugged && !inherits_signal) hold.confirm_stop();
    if (state == StopState::kDebugged) start_observation();
    return true;
  });
}

ProcessController::Stops::iterator ProcessController::find_stop(const Process& process) {
  const auto stop = stops_.find(process.get_key());
  if (stop == stops_.end() || !was_resumed(stop->second)) return stop;
  remove_stop(stop);
  return stops_.end();
}

void ProcessController::resume_process(Stops::iterator stop, std::string_view cause) {
  // The hold of a crashed node server has ended, but not its `stop`.
  const bool is_held = stop_record_ && stop->second.hold->has_seen_permanent_holder() &&
                       stop_record_->is_in_other_record(stop->first);
  if (!is_held && !was_resumed(stop->second) && stop->second.hold->end_hold())
    log_event("resumed PID {} {}", extract_pid(stop->first), cause);
  remove_stop(stop);
}

void ProcessController::remove_stop(Stops::iterator stop) {
  if (stop_record_ && stop->second.is_permanent)
    std::ignore = stop_record_->save_key(stop->first, /*is_stopped=*/false);
  stops_.erase(stop);
  PolledFile::set_reserved_count(kDescriptorsPerStop * stops_.size());
  discard_empty_record();
}

bool ProcessController::observe_stop(Stop& stop) {
  const Process& process = stop.hold->get_process();
  if ((!stop.confirmation || stop.confirmation->may_be_debugged) && is_resume_pending(process)) return false;
  if (stop.confirmation) {
    observe_main_thread(stop);
    return !stop.confirmation->has_left_stop;
  }
  const ThreadStatus thread = read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
  if (thread.state == 'T') confirm_stop(stop, read_confirmation(process));
  // Under a tracer such as strace, the state is `t` instead.
  if (stop.signal_number == 0 && thread.state == 't' && !has_pending_signal(process, SIGSTOP))
    stop.hold->confirm_delivery();
  if (stop.handler_deadline == kNever) return stop.confirmation || !has_left_traced_stop(stop);
  // The signal is blocked while its handler runs.
  if ((thread.blocked_signals & get_signal_bit(stop.signal_number)) != 0 || thread.tracer_id != 0 ||
      thread.state == 'D')
    stop.handler_deadline = Clock::now() + kHandlerTimeout;
  return Clock::now() < stop.handler_deadline || has_stopped_thread(process);
}

void ProcessController::adopt_late_stops() {
  for (const auto& [key, process] : std::map(signaled_processes_)) {
    const bool is_stopped = !stops_.contains(key) && has_stopped_itself(*process);
    if (is_stopped && add_stop(process, StopHold::Origin::kExistingStop, kNoLeaseOwner, kNever))
      confirm_stop(stops_.at(key), read_confirmation(*process));
    if (is_stopped || process->has_exited()) remove_signaled_process(key);
  }
}

bool ProcessController::observe_debugger(ExternalStop& external_stop) {
  const ProcessPointer process = external_stop.debugged_process;
  if (!process) return false;
  if (is_resume_pending(*process)) external_stop.leases = {};
  const TimePoint expiry = external_stop.leases.get_expiry();
  const ThreadStatus thread = read_thread_status(*process, process->get_pid()).value_or(ThreadStatus());
  if (expiry > Clock::now() && thread.tracer_id != 0) return true;
  const auto state_lock = lock_stop_state(*process, Clock::now());
  if (!state_lock) return true;
  external_stop.debugged_process = nullptr;
  const bool has_holder = StopHold::has_holder(*process);  // Another session has seen the detach first.
  if (expiry <= Clock::now() || (thread.state == 'T' && !has_holder) || stops_.contains(process->get_key()) ||
      !add_stop(process, StopHold::Origin::kExistingStop, kNoLeaseOwner, expiry))
    return false;
  Stop& stop = stops_.at(process->get_key());
  stop.leases = std::exchange(external_stop.leases, {});
  stop.has_gap = true;
  if (has_holder) return false;
  // If the process is only returning to another program's stop, the signal stays pending and counts as that
  // program's.
  std::ignore = send_and_log_signal(*process, SIGSTOP, "for its lease, after its debugger detached");
  if (stop.hold->has_ended()) process->try_send_signal(SIGCONT);
  return false;
}

void ProcessController::expire_leases(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    TimePoint expiry = kNever;
    for (auto stop = stops_.begin(); stop != stops_.end();) {
      const StopHold& hold = *stop->second.hold;
      if (const TimePoint now = Clock::now(); hold.get_expiry() <= now) {
        // The holder of that lock may be waiting for `mutex_`. The next poll tries again.
        const auto state_lock = lock_stop_state(hold.get_process(), now);
        const auto expired_stop = stop++;
        if (state_lock || now - hold.get_expiry() > kStateLockTimeout)
          resume_process(expired_stop, "at the end of its lease");
      } else if (!observe_stop(stop->second)) {
        remove_stop(stop++);
      } else {
        stop->second.hold->observe_other_holders();
        expiry = std::min(expiry, stop++->second.hold->get_expiry());
      }
    }
    bool has_debugger = false;
    for (auto& [key, external_stop] : external_leases_) has_debugger |= observe_debugger(external_stop);
    if (!stops_.empty() || has_debugger) expiry = std::min(expiry, Clock::now() + kDebuggerPollInterval);
    next_expiry_ = expiry;
    lease_added_.wait_until(lock, stop_token, expiry, [&] { return next_expiry_ < expiry; });
  }
}

void ProcessController::remove_exited_processes() {
  const std::lock_guard lock(mutex_);
  std::erase_if(external_leases_,
                [](const auto& entry) { return entry.second.leases.get_expiry() <= Clock::now(); });
  adopt_late_stops();
  for (auto next = stops_.begin(); next != stops_.end();) {
    if (const auto stop = next++; stop->second.hold->get_process().has_exited()) remove_stop(stop);
  }
}

void ProcessController::resume_stopped_processes() {
  const std::lock_guard lock(mutex_);
  adopt_late_stops();
  for (const TimePoint deadline = Clock::now() + kStateLockTimeout; !stops_.empty();) {
    const auto state_lock = lock_stop_state(stops_.begin()->second.hold->get_process(), deadline);
    resume_process(stops_.begin(), "at shutdown");
  }
  while (!signaled_processes_.empty()) remove_signaled_process(signaled_processes_.begin()->first);
  if (stop_record_ && has_unadopted_stops_) stop_record_->discard(/*should_resume=*/true);
  is_shut_down_ = true;
}

void ProcessController::attach_stop_record(StopRecord record) {
  const std::lock_guard lock(mutex_);
  const auto keys = record.try_load_keys();
  has_unadopted_stops_ = !keys;
  for (const uint64_t key : keys.value_or(std::set<uint64_t>())) {
    const auto process = Process::reopen(key & ~StopRecord::kSignaledFlag);
    has_unadopted_stops_ |= !process && process.error().code != ESRCH;
    if (!process) continue;
    if ((key & StopRecord::kSignaledFlag) != 0) {
      signaled_processes_[(*process)->get_key()] = *process;
      continue;
    }
    const StopState state = read_stop_state(**process).value_or(StopState::kStopping);
    if (state == StopState::kRunning) {
      std::ignore = record.save_key(key, /*is_stopped=*/false);
    } else if (!add_stop(*process, StopHold::Origin::kExistingStop, kNoLeaseOwner, kNever)) {
      has_unadopted_stops_ = true;
    } else if (state == StopState::kStopped) {
      confirm_stop(stops_.at(key), read_confirmation(**process));
    }
  }
  stop_record_ = std::move(record);
  discard_empty_record();
}

void ProcessController::leave_processes_stopped() {
  const std::lock_guard lock(mutex_);
  for (const TimePoint deadline = Clock::now() + kStateLockTimeout; !stops_.empty();) {
    Stop& stop = stops_.begin()->second;
    const auto state_lock = lock_stop_state(stop.hold->get_process(), deadline);
    // The other session takes the pending signal for another program's, and so does not resume the process.
    const bool is_held =
        stop.hold->has_other_holder() ||
        (stop_record_ && stop_record_->is_in_other_record(stops_.begin()->first, StopRecord::kMaxListingAge));
    if (stop.is_permanent && is_held && !was_resumed(stop)) stop.hold->get_process().try_send_signal(SIGSTOP);
    stop.is_permanent ? remove_stop(stops_.begin()) : resume_process(stops_.begin(), "at shutdown");
  }
  while (!signaled_processes_.empty()) remove_signaled_process(signaled_processes_.begin()->first);
  has_unadopted_stops_ = false;
  discard_empty_record();
  stop_record_.reset();
  external_leases_.clear();
}

}  // namespace tgfs::process
