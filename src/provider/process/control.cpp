#include "provider/process/control.h"

#include <algorithm>
#include <csignal>

#include "base/common/event_log.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

using Command = ControlCommand::Kind;
using Event = StopEvent::Kind;

// Below the default deadline, so that the report names the cause and a following `resume` is not refused.
constexpr auto kStopTimeout = std::chrono::seconds(2);
constexpr Duration kTraceStopObservationTime = std::chrono::milliseconds(100);
constexpr Duration kUnconfirmedPollInterval = std::chrono::milliseconds(20);
constexpr Duration kPollInterval = std::chrono::seconds(1);

// As read_stop_state, but kRunning if the tracer keeps continuing the process, as strace does.
Result<StopState> read_lasting_stop_state(const Process& process) {
  const auto read_statuses = [&] {
    const ThreadStatus thread = read_thread_status(process, process.get_pid()).value_or(ThreadStatus());
    const auto tracer = Process::open_directory(thread.tracer_id).and_then([&](const auto& pinned) {
      return read_thread_status(*pinned, thread.tracer_id);
    });
    return std::pair(thread, tracer.value_or(ThreadStatus()));
  };
  for (const TimePoint deadline = Clock::now() + kStopTimeout; Clock::now() < deadline;) {
    Result<StopState> state = read_stop_state(process);
    // From Linux 5.17 on, `stat` shows a group stop until the parent has waited for it.
    if (state != StopState::kDebugged || process.read_stat().value_or(ProcessStat()).has_stop_signal())
      return state;
    const auto first = read_statuses();
    auto last = first;
    if (wait_until(kTraceStopObservationTime,
                   [&] { return (last = read_statuses()).first != first.first; })) {
      // A debugger that detaches from a stopped process also wakes it.
      if (last.first.tracer_id != 0) return StopState::kRunning;
    } else if (last == first && (first.second.state == 'S' || first.first.tracer_id == 0)) {
      return state;
    }
  }
  return make_error(EBUSY, "the process's tracer has been busy for {} s, and may or may not continue it",
                    kStopTimeout.count());
}

tl::unexpected<Error> make_daemon_error() {
  return make_error(EPERM, "the process is a tgfs daemon, which takes only 'resume'");
}

Status check_signal_is_deliverable(const Process& process, int signal_number) {
  // A tracer can deliver SIGSTOP.
  if (process.get_pid() == 1 &&
      (signal_number == SIGKILL ||
       (signal_number == SIGSTOP && read_thread_status(process, 1).value_or(ThreadStatus()).tracer_id == 0)))
    return make_error(EPERM, "Linux discards signal {} for PID 1 of the node server's PID namespace",
                      signal_number);
  return {};
}

// A debugger reports a SIGSTOP and keeps the process stopped, whatever follows. At the end of its commands,
// it kills a process that it has started. strace passes the stop on, and only the name tells the two apart.
Status check_not_started_by_debugger(const Process& process) {
  const pid_t tracer_id = read_thread_status(process, process.get_pid()).value_or(ThreadStatus()).tracer_id;
  if (tracer_id == 0 || tracer_id != process.read_stat().value_or(ProcessStat()).parent_pid) return {};
  const std::string name(trim_text(read_file(fmt::format("/proc/{}/comm", tracer_id)).value_or("")));
  if (name.find("gdb") == std::string::npos && !name.starts_with("lldb")) return {};
  return make_error(
      EPERM,
      "the process runs below {}, which would not resume it after a SIGSTOP, and in batch mode would "
      "kill it; interrupt it in the debugger, or read it without a stop",
      name);
}

Status check_no_thread_waits_for_mount(const Process& process, uint64_t thread_count) {
  Status status;
  for (const pid_t thread_id : thread_count == 1 ? std::vector{process.get_pid()}
                                                 : process.list_threads().value_or(std::vector<pid_t>())) {
    if (status) status = check_not_waiting_for_mount(process, read_blocked_context(process, thread_id));
  }
  return status;
}

Status send_signal(const Process& process, int signal_number) {
  return check_signal_is_deliverable(process, signal_number)
      .and_then([&] { return process.send_signal(signal_number); })
      .map([&] { log_event("sent signal {} to PID {} on request", signal_number, process.get_pid()); });
}

// Works without the table too, since the signal invalidates the row's marker.
Status resume_process(const Process& process) {
  const bool is_resumed = apply_table_request(process, process.get_key(), {{Event::kResume}}).has_value();
  return (is_resumed ? Status() : process.send_signal(SIGCONT)).map([&] {
    log_event("resumed PID {} on request", process.get_pid());
  });
}

}  // namespace

Status check_can_stop(const Process& process) {
  if (process.is_tgfs_daemon()) return make_daemon_error();
  return check_signal_is_deliverable(process, SIGSTOP).and_then([&] {
    return check_not_started_by_debugger(process);
  });
}

ProcessController::ProcessController(std::string node_name, StateHandler on_state)
    : node_name_(std::move(node_name)), on_state_(std::move(on_state)) {
  identity_.session = identity_.server = get_stop_session(fmt::format("{} {}", getpid(), fmt::ptr(this)));
  for (FileDescriptor& descriptor : reserved_descriptors_) descriptor.reset(open("/", O_PATH | O_CLOEXEC));
}

Status ProcessController::apply_command(const Process& process, const WriteRequest& request,
                                        const QualifiedRank* rank) {
  const auto command = parse_control_command(request.data);
  if (!command) return forward_error(command);
  const Command kind = command->kind;
  if (kind == Command::kMark || kind == Command::kStep)
    return make_error(EINVAL, "only simulated processes take the command '{}'", command->line);
  if (kind == Command::kBreak || kind == Command::kClear)
    return make_error(EINVAL, "this file does not take the command '{}'; write it to a process's own `ctl`",
                      command->line);
  const auto stat = process.read_stat();
  if (!stat) return forward_error(stat);
  if (stat->is_zombie()) return make_exited_error();  // The kernel accepts signals for a zombie.
  if (kind == Command::kResume || command->signal_number == SIGCONT) {
    on_state_(process.get_key(), StopChange::kResuming);
    return resume_process(process).map([&] { on_state_(process.get_key(), StopChange::kResumed); });
  }
  if (process.is_tgfs_daemon(stat->command)) return make_daemon_error();
  if (kind == Command::kKill) return send_signal(process, SIGKILL);
  if (kind == Command::kSignal) return send_signal(process, command->signal_number);

  const auto tracked = track_process(get_process_id(process));
  if (!tracked) return forward_error(tracked);
  const std::lock_guard tracked_lock((*tracked)->mutex);
  std::unique_lock lock(mutex_);
  StopEvent event{kind == Command::kRenew ? Event::kRenew : Event::kRelease, identity_,
                  request.open_lease_owners};
  lock.unlock();
  event.caller.owner = get_lease_owner(command->lease_name, request.lease_owner);
  if (kind != Command::kStop) event.caller.expiry = Clock::now() + command->lease_duration;
  if (kind == Command::kRenew || kind == Command::kRelease)
    return apply_request(process, **tracked, {event}).and_then([](const TableResult& result) {
      return result.status;
    });
  event.kind = Event::kHold;
  event.lease_duration = command->lease_duration;
  return hold_process(process, **tracked, {.event = event, .path = format_path(process, rank)},
                      stat->thread_count)
      .map([&] { on_state_(process.get_key(), StopChange::kStopped); });
}

Status ProcessController::adopt_hit(const Process& process) {
  const auto tracked = track_process(get_process_id(process));
  if (!tracked) return forward_error(tracked);
  const std::lock_guard tracked_lock((*tracked)->mutex);
  const std::shared_lock lock(shutdown_mutex_);
  if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  return watch_lease(**tracked).and_then([&] {
    return apply_request(process, **tracked, {{Event::kPoll}}).map([](const TableResult& /*result*/) {});
  });
}

std::string ProcessController::format_path(const Process& process, const QualifiedRank* rank) const {
  return rank != nullptr ? fmt::format("jobs/{}/{}", rank->job_name, rank->rank)
                         : fmt::format("nodes/{}/proc/{}", node_name_, process.get_pid());
}

StopHolder ProcessController::get_identity() {
  const std::lock_guard lock(mutex_);
  return identity_;
}

Status ProcessController::hold_process(const Process& process, TrackedProcess& tracked, TableRequest request,
                                       uint64_t thread_count) {
  StopHolder& holder = request.event.caller;
  // Outside the row's lock, because these can take long.
  const Result<StopState> lasting_state = read_lasting_stop_state(process);
  Status status = lasting_state.and_then([&](StopState state) {
    return check_signal_is_deliverable(process, SIGSTOP).and_then([&] {
      if (state != StopState::kRunning) return Status();
      return check_not_started_by_debugger(process).and_then(
          [&] { return check_no_thread_waits_for_mount(process, thread_count); });
    });
  });
  // Before the signal, because this process may be paused right after it.
  if (status && holder.is_lease()) status = watch_lease(tracked);
  if (!status) return status;

  bool has_expired = false;
  const auto repeat_request = [&]() -> Result<TableResult> {
    const std::shared_lock lock(shutdown_mutex_);
    if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
    request.lock_deadline = Clock::now() + kRowLockTimeout;
    Result<TableResult> result = apply_request(process, tracked, request);
    if (!result) return result;
    request.event.is_repeated = true;
    holder.expiry = result->caller_expiry;
    has_expired = holder.is_lease() && std::ranges::count(result->entry.holders, holder) == 0;
    return result;
  };
  request.read_state = [&](const Process& /*process*/) {
    Result<StopState> state = read_stop_state(process);
    return state == StopState::kDebugged && lasting_state == StopState::kRunning ? lasting_state : state;
  };
  Result<TableResult> result = repeat_request();
  if (!result) return forward_error(result);
  if (!result->status) return result->status;
  if (result->signal == StopSignal::kStopThread)
    log_event("stopped PID {} {}", process.get_pid(), holder.is_lease() ? "with a lease" : "on request");
  const bool joins_other_lease = std::ranges::any_of(result->entry.holders, [&](const StopHolder& other) {
    return other.is_lease() && other.server != holder.server;
  });
  request.read_state = read_stop_state;
  // A tracer that keeps continuing the process lets it finish a system call before it takes the signal.
  const bool may_leave_signal_pending = lasting_state != StopState::kRunning || !holder.is_lease();
  const auto is_decided = [&] {
    if (!result) return result.error().code == ESRCH || result.error().code == ESHUTDOWN;
    return has_expired || (result->entry.is_confirmed() && result->state == StopState::kStopped) ||
           (result->state == StopState::kDebugged &&
            (result->entry.is_confirmed() || (result->has_own_signal && may_leave_signal_pending)));
  };
  const bool is_in_time = is_decided() || wait_until(kStopTimeout, [&] {
                            result = repeat_request();
                            return is_decided();
                          });
  // Makes the watchdogs of this and other node servers see the new holder.
  if (const std::lock_guard lock(mutex_); tracked.has_lease)
    std::ignore = watchdog_.watch_process(tracked.id, identity_);
  if (joins_other_lease && !holder.is_lease()) std::this_thread::sleep_for(2 * LeaseWatchdog::kPollInterval);

  if (!result && result.error().code == ESRCH) return forward_error(result);
  if (!result) return make_error(EINPROGRESS, "SIGSTOP was sent, but {}", result.error().message);
  if (!is_in_time) {
    return make_error(
        EINPROGRESS,
        "SIGSTOP was sent, but a thread has not stopped after {} s: it is in an uninterruptible "
        "sleep or has a tracer",
        kStopTimeout.count());
  }
  if (result->state == StopState::kDebugged && !holder.is_lease())
    return make_error(EINPROGRESS, "SIGSTOP was sent, but the process's tracer can run it until it detaches");
  if (result->state != StopState::kStopped && result->state != StopState::kDebugged)
    return make_error(EINPROGRESS, "the lease expired before every thread was seen to be stopped");
  return {};
}

Status ProcessController::watch_lease(TrackedProcess& tracked) {
  const std::lock_guard lock(mutex_);
  tracked.has_lease = true;
  return watchdog_.watch_process(tracked.id, identity_);
}

Result<TableResult> ProcessController::apply_request(const Process& process, TrackedProcess& tracked,
                                                     TableRequest request) {
  request.prepare_resume = [&] { on_state_(tracked.id.key, StopChange::kResuming); };
  DescriptorPair guard;
  request.prepare_stop = [&](const StopEntry& entry) {
    const std::lock_guard lock(mutex_);
    const auto is_own_lease = [&](const StopHolder& holder) {
      return holder.is_lease() && holder.server == identity_.server;
    };
    if (std::ranges::all_of(entry.holders, is_own_lease)) guard = watchdog_.guard_stop(process, tracked.id);
  };
  Result<TableResult> result = apply_table_request(process, tracked.id.key, request);
  if (!result) return result;
  if (result->signal == StopSignal::kContinue) {
    on_state_(tracked.id.key, StopChange::kResumed);
    log_event("resumed PID {} at the {} of its lease", process.get_pid(),
              request.event.kind == Event::kRelease ? "release" : "end");
  }
  const std::lock_guard lock(mutex_);
  const TimePoint expiry = result->entry.get_next_expiry(identity_.server);
  tracked.has_lease = expiry != kNever;
  tracked.has_holder = std::ranges::count(result->entry.holders, identity_.session, &StopHolder::session) > 0;
  const bool is_unconfirmed = tracked.has_holder && !result->entry.is_confirmed();
  tracked.poll_time =
      std::min(expiry, Clock::now() + (is_unconfirmed ? kUnconfirmedPollInterval : kPollInterval));
  if (tracked.poll_time < next_poll_time_) {
    next_poll_time_ = tracked.poll_time;
    poll_time_changed_.notify_one();
  }
  return result;
}

Result<ProcessController::TrackedPointer> ProcessController::track_process(ProcessId id) try {
  const std::lock_guard lock(mutex_);
  if (!poll_thread_.joinable())
    poll_thread_ = std::jthread(std::bind_front(&ProcessController::poll_processes, this));
  TrackedPointer& tracked = tracked_[id.key];
  if (!tracked) {
    tracked = std::make_shared<TrackedProcess>(id);
    tracked->poll_time = Clock::now() + kPollInterval;
    next_poll_time_ = std::min(next_poll_time_, tracked->poll_time);
    poll_time_changed_.notify_one();
  }
  return tracked;
} catch (const std::system_error& error) {
  return make_error(EAGAIN, "cannot start the thread that ends stop leases: {}", error.what());
}

void ProcessController::poll_process(TrackedProcess& tracked) {
  const auto result = Process::reopen(tracked.id.key, tracked.id.inode).and_then([&](const auto& process) {
    return apply_request(*process, tracked, {{Event::kPoll}});
  });
  const bool has_exited = !result && result.error().code == ESRCH;
  if (has_exited) remove_stop_row(tracked.id.key);
  const std::lock_guard lock(mutex_);
  if (!result) tracked.poll_time = Clock::now() + kUnconfirmedPollInterval;
  if (!result) tracked.has_holder = !has_exited;
  // Replaces a watchdog that was killed.
  if (result && tracked.has_lease) std::ignore = watchdog_.watch_process(tracked.id, identity_);
}

void ProcessController::poll_processes(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    for (auto position = tracked_.begin(); position != tracked_.end();) {
      const TrackedPointer& tracked = position->second;
      // Only this thread erases, so `position` stays valid. A command has a reference until it ends.
      const bool is_due = tracked->poll_time <= Clock::now() && tracked.use_count() == 1;
      // Commands lock the two mutexes in the other order.
      if (std::unique_lock tracked_lock(tracked->mutex, std::defer_lock); is_due && tracked_lock.try_lock()) {
        lock.unlock();
        poll_process(*tracked);
        lock.lock();
      }
      const bool is_finished = is_due && !tracked->has_holder && tracked.use_count() == 1;
      position = is_finished ? tracked_.erase(position) : std::next(position);
    }
    next_poll_time_ = kNever;
    bool has_lease = false;
    for (const auto& [key, tracked] : tracked_) {
      const TimePoint min_time =
          tracked.use_count() == 1 ? TimePoint() : Clock::now() + kUnconfirmedPollInterval;
      next_poll_time_ = std::min(next_poll_time_, std::max(tracked->poll_time, min_time));
      has_lease |= tracked->has_lease;
    }
    if (!has_lease) watchdog_.dismiss_child();
    const TimePoint poll_time = next_poll_time_;
    poll_time_changed_.wait_until(lock, stop_token, poll_time, [&] { return next_poll_time_ < poll_time; });
  }
}

void ProcessController::set_identity(const StopHolder& identity) {
  {
    const std::lock_guard lock(mutex_);
    identity_ = identity;
  }
  for (const uint64_t key : list_stopped_processes(identity.session).value_or(std::vector<uint64_t>()))
    std::ignore = track_process({key});
}

Result<std::vector<std::string>> ProcessController::end_stops(StopPolicy policy) {
  is_shut_down_ = true;
  const std::lock_guard shutdown_lock(shutdown_mutex_);
  std::unique_lock lock(mutex_);
  const StopHolder identity = identity_;
  reserved_descriptors_ = {};
  lock.unlock();
  // Another thread can take the reserved descriptors for a moment.
  Result<std::vector<std::string>> paths;
  wait_until(kRowLockTimeout, [&] {
    paths = end_session_stops(identity, policy);
    return paths || paths.error().code != EMFILE;
  });
  lock.lock();
  watchdog_.end_child();
  return paths;
}

}  // namespace tgfs::process
