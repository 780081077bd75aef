#include "provider/process/events/event_monitor.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <csignal>

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 100ms;
constexpr Duration kMaxWaitTime = 1s;
constexpr uint64_t kMinExitIntervalNs = 1000;  // The resolution of a result's times.

// `struct pidfd_info` of Linux 6.15.
struct PidfdInfo {
  static constexpr uint64_t kExitFlag = 1U << 3U;

  uint64_t mask = kExitFlag;
  uint64_t cgroup_id = 0;
  std::array<uint32_t, 11> ids{};
  int32_t exit_code = 0;
};
constexpr unsigned long kPidfdGetInfo = _IOWR(0xFF, 11, PidfdInfo);

// Returns -1 if the parent has reaped the process and the kernel is older than 6.15, or if the zombie is not
// dumpable.
int read_wait_status(const Process& process, const FileDescriptor& pidfd) {
  constexpr Duration kMaxReapingTime = 100ms;
  if (const auto stat = process.read_stat(); stat && stat->is_zombie()) {
    // `stat` shows 0 to a reader who may not read this link.
    char byte = 0;
    if (stat->exit_code != 0 || readlinkat(process.get_directory(), "ns/pid", &byte, 1) >= 0)
      return static_cast<int>(stat->exit_code);
    if (errno == EACCES && process.read_stat().value_or(ProcessStat()).is_zombie()) return -1;
  }
  // While the parent reaps the process, neither has the status.
  int missing_count = 0;
  for (const TimePoint deadline = Clock::now() + kMaxReapingTime; Clock::now() < deadline;
       std::this_thread::sleep_for(50us)) {
    PidfdInfo info;
    const bool has_info = ioctl(pidfd.get(), kPidfdGetInfo, &info) == 0;
    if (has_info && (info.mask & PidfdInfo::kExitFlag) != 0) return info.exit_code;
    // Linux 6.13 and 6.14 give ESRCH for good.
    if (!has_info && (errno != ESRCH || ++missing_count > 3)) break;
  }
  return -1;
}

Status add_to_epoll(const FileDescriptor& epoll, const FileDescriptor& file, uint32_t flags, uint64_t key) {
  epoll_event event{EPOLLIN | flags, {.u64 = key}};
  if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, file.get(), &event) == 0) return {};
  return make_system_error("epoll_ctl");
}

// Returns nothing if the state is in transition or cannot be read, and ESRCH after the exit.
Result<std::optional<bool>> read_is_stopped(const Process& process, bool was_stopped,
                                            pid_t marked_thread_id) {
  // The threads may not have joined the stop yet, but SIGCONT would have discarded the marker.
  if (marked_thread_id != 0) {
    const ThreadStatus thread = read_thread_status(process, marked_thread_id).value_or(ThreadStatus());
    if (!thread.has_exited() && (thread.pending_signals & get_signal_bit(SIGSTOP)) != 0) return true;
  }
  // Unlike `stat`, `status` never waits for an execve.
  const auto status = read_thread_status(process, process.get_pid());
  if (!status) return process.has_exited() ? forward_error(status) : Result<std::optional<bool>>();
  if (status->has_exited() && status->thread_count <= 1) return make_exited_error();
  const bool seems_stopped = status->state == 'T' || status->state == 't';
  if (!status->has_exited() && (was_stopped ? status->state == 'T' : !seems_stopped)) return was_stopped;
  // Invariant: the ptrace stop of a read is no event.
  const Result<StopState> state = read_stop_state(process);
  if (!state || state == StopState::kStopping) return std::nullopt;
  // Under strace, a process is in a ptrace stop at each system call.
  if (state == StopState::kDebugged && !was_stopped) return std::nullopt;
  return state != StopState::kRunning;
}

}  // namespace

EventMonitor::EventMonitor()
    : waiter_(std::make_shared<EventQueue::Waiter>(
          [events = event_count_, seen_count = std::make_shared<std::atomic<uint32_t>>()] {
            events->wait_for_event(*seen_count, Clock::now() + kMaxWaitTime);
            *seen_count = events->get_count();
          })) {}

EventMonitor::~EventMonitor() {
  thread_.request_stop();
  eventfd_write(wakeup_.get(), 1);
}

Result<std::shared_ptr<EventQueue>> EventMonitor::create_queue(const ProcessPointer& process) {
  std::unique_lock lock(mutex_);
  const bool is_new = !processes_.contains(process->get_key());
  const auto monitored = add_process(process);
  if (!monitored) return forward_error(monitored);
  auto queue = (*monitored)->publisher.create_queue(waiter_);
  lock.unlock();
  if (is_new) observe_process(**monitored, /*is_first_observation=*/true);
  return queue;
}

Result<EventMonitor::MonitoredPointer> EventMonitor::add_process(const ProcessPointer& process) try {
  if (const auto position = processes_.find(process->get_key()); position != processes_.end())
    return position->second;
  if (!epoll_) {
    wakeup_.reset(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    FileDescriptor epoll(wakeup_ ? epoll_create1(EPOLL_CLOEXEC) : -1);
    if (!epoll) return make_system_error("cannot observe exits");
    if (const Status status = add_to_epoll(epoll, wakeup_, EPOLLET, 0); !status) return forward_error(status);
    epoll_ = std::move(epoll);
  }
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process->get_pid(), 0)));
  if (!pidfd && (errno == EMFILE || errno == ENFILE)) return make_system_error("pidfd_open");
  if (process->has_exited()) pidfd.reset();  // It may be that of a later process.
  if (const Status status = pidfd ? add_to_epoll(epoll_, pidfd, EPOLLONESHOT, process->get_key()) : Status();
      !status)
    return forward_error(status);
  pollfd exit_request{pidfd.get(), POLLIN};
  const bool is_ordered = pidfd && poll(&exit_request, 1, 0) == 0;
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&EventMonitor::poll_processes, this));
  eventfd_write(wakeup_.get(), 1);
  return processes_[process->get_key()] =
             std::make_shared<MonitoredProcess>(MonitoredProcess{process, std::move(pidfd), is_ordered});
} catch (const std::system_error& error) {
  return make_error(EAGAIN, "cannot start the thread that observes events: {}", error.what());
}

void EventMonitor::publish_state(uint64_t key, StopChange change) {
  const std::lock_guard lock(mutex_);
  const auto position = processes_.find(key);
  if (position == processes_.end()) return;
  MonitoredProcess& monitored = *position->second;
  publish_delayed_stop(monitored);
  if (change == StopChange::kResuming) {
    monitored.is_resuming = true;
    return;
  }
  finish_resume(monitored);
  if (change == StopChange::kStopped && !monitored.publisher.is_stopped()) monitored.publisher.publish_stop();
  record_change(monitored);
}

void EventMonitor::publish_delayed_stop(MonitoredProcess& monitored) {
  if (std::exchange(monitored.has_unconfirmed_stop, false)) monitored.publisher.publish_stop();
}

void EventMonitor::finish_resume(MonitoredProcess& monitored) {
  if (std::exchange(monitored.is_resuming, false)) monitored.publisher.publish_continuation();
}

void EventMonitor::publish_exit(MonitoredProcess& monitored, int wait_status) {
  publish_delayed_stop(monitored);
  finish_resume(monitored);
  last_exit_time_ns_ = std::max(last_exit_time_ns_ + kMinExitIntervalNs, get_event_time_ns());
  monitored.publisher.publish_exit(wait_status, monitored.is_ordered ? last_exit_time_ns_ : 0);
  record_change(monitored);
}

void EventMonitor::publish_hit(const ProcessPointer& process, std::string text, pid_t marked_thread_id) {
  const std::lock_guard lock(mutex_);
  std::ignore = add_process(process).map([&](const MonitoredPointer& monitored) {
    finish_resume(*monitored);
    monitored->publisher.publish_stop(std::move(text));
    monitored->marked_thread_id = marked_thread_id != 0 ? marked_thread_id : process->get_pid();
    record_change(*monitored);
  });
}

void EventMonitor::publish_notice(uint64_t key, std::string text) {
  const std::lock_guard lock(mutex_);
  const auto position = processes_.find(key);
  if (position == processes_.end()) return;
  position->second->publisher.publish_notice(std::move(text));
  event_count_->add_event();
}

void EventMonitor::set_has_breakpoints(uint64_t key, bool has_breakpoints) {
  const std::lock_guard lock(mutex_);
  keys_with_breakpoints_.erase(key);
  if (has_breakpoints) keys_with_breakpoints_.insert(key);
}

void EventMonitor::set_hit_check(HitCheck check_hits) {
  const std::lock_guard lock(mutex_);
  check_hits_ = std::move(check_hits);
}

void EventMonitor::confirm_stop(uint64_t key, uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  const auto position = processes_.find(key);
  if (position == processes_.end() || position->second->change_count != change_count) return;
  publish_delayed_stop(*position->second);
  record_change(*position->second);
}

void EventMonitor::cancel_hit(uint64_t key) {
  const std::lock_guard lock(mutex_);
  if (const auto position = processes_.find(key); position != processes_.end())
    record_change(*position->second);
}

void EventMonitor::record_change(MonitoredProcess& monitored) {
  ++monitored.change_count;
  monitored.has_unconfirmed_stop = false;
  if (!monitored.publisher.is_stopped()) monitored.marked_thread_id = 0;
  event_count_->add_event();
}

void EventMonitor::observe_process(MonitoredProcess& monitored, bool is_first_observation) {
  std::unique_lock lock(mutex_);
  EventPublisher& publisher = monitored.publisher;
  if (publisher.has_exited()) return;
  const uint64_t key = monitored.process->get_key();
  const auto may_be_hit = [&] { return check_hits_ && keys_with_breakpoints_.contains(key); };
  if (monitored.has_unconfirmed_stop && may_be_hit()) {
    check_hits_(key, monitored.change_count);
  } else if (monitored.has_unconfirmed_stop) {
    publish_delayed_stop(monitored);
    record_change(monitored);
  }
  const uint64_t change_count = monitored.change_count;
  const bool was_stopped = publisher.is_stopped() || monitored.has_unconfirmed_stop;
  const pid_t marked_thread_id = monitored.marked_thread_id;
  if (!monitored.poll_filter.needs_read(Clock::now(), read_cpu_time(monitored.process->get_pid())) &&
      !was_stopped)
    return;
  lock.unlock();
  const auto is_stopped = read_is_stopped(*monitored.process, was_stopped, marked_thread_id);
  if (!is_stopped && monitored.is_ordered) return;
  const int wait_status = is_stopped ? 0 : read_wait_status(*monitored.process, monitored.pidfd);
  lock.lock();
  if (!is_stopped) return publish_exit(monitored, wait_status);
  if (monitored.change_count != change_count || monitored.has_unconfirmed_stop ||
      is_stopped->value_or(was_stopped) == was_stopped)
    return;
  if (!was_stopped && !is_first_observation && may_be_hit()) {
    monitored.has_unconfirmed_stop = true;
    return check_hits_(key, change_count);
  }
  was_stopped ? publisher.publish_continuation() : publisher.publish_stop();
  record_change(monitored);
}

void EventMonitor::receive_exits(TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  std::array<epoll_event, 256> events{};
  const int count =
      epoll_wait(epoll_.get(), events.data(), events.size(),
                 deadline == kNever ? -1 : static_cast<int>(std::max<int64_t>(timeout.count(), 0)));
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    std::unique_lock lock(mutex_);
    const auto position = processes_.find(uint64_t{event.data.u64});
    if (position == processes_.end()) continue;
    const MonitoredPointer monitored = position->second;
    lock.unlock();
    const int wait_status = read_wait_status(*monitored->process, monitored->pidfd);
    lock.lock();
    publish_exit(*monitored, wait_status);
  }
}

void EventMonitor::poll_processes(const std::stop_token& stop_token) {
  for (TimePoint poll_time = Clock::now() + kPollInterval; !stop_token.stop_requested();) {
    // Exits come first, because their status may soon be gone.
    receive_exits(poll_time);
    if (poll_time != kNever && Clock::now() < poll_time) continue;
    std::vector<MonitoredPointer> processes;
    {
      const std::lock_guard lock(mutex_);
      std::erase_if(processes_, [](const auto& entry) {
        return !entry.second->publisher.has_queues() && entry.second->marked_thread_id == 0;
      });
      for (const auto& [key, monitored] : processes_) processes.push_back(monitored);
    }
    for (const MonitoredPointer& monitored : processes)
      observe_process(*monitored, /*is_first_observation=*/false);
    poll_time = processes.empty() ? kNever : Clock::now() + kPollInterval;
  }
}

}  // namespace tgfs::process
