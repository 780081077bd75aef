// Observes the exits and stops of the processes that have an open `events` file. See docs/events.md.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "base/common/event_count.h"
#include "provider/entry/event_publisher.h"
#include "provider/process/stop_poll_filter.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {

// Linux reports a stop only to the parent, so the stops of other programs are polled. Exits are published in
// the order of an epoll instance's ready list, which the kernel extends at each exit, also while this process
// is paused. Thread-safe.
class EventMonitor {
 public:
  // Asks for a call of `confirm_stop` with these arguments, after the `publish_hit` or `cancel_hit` of each
  // hit that the process has had so far. It must not block, and is repeated if the request is lost.
  using HitCheck = std::function<void(uint64_t key, uint64_t change_count)>;

  EventMonitor();
  ~EventMonitor();

  // May block.
  Result<std::shared_ptr<EventQueue>> create_queue(const ProcessPointer& process);
  // For a stop or a continuation that this node server has caused.
  void publish_state(uint64_t key, StopChange change);
  // `text` is also the first event of a queue that is created during this stop, which lasts while
  // `marked_thread_id` has a pending SIGSTOP.
  void publish_hit(const ProcessPointer& process, std::string text, pid_t marked_thread_id);
  void publish_notice(uint64_t key, std::string text);
  // Invariant: a stop of such a process is `stopped` only after `confirm_stop`, since it may be that of a
  // hit.
  void set_has_breakpoints(uint64_t key, bool has_breakpoints);
  void set_hit_check(HitCheck check_hits);
  void confirm_stop(uint64_t key, uint64_t change_count);
  // Follows the SIGCONT for a hit that no breakpoint holds. Its stop is no event.
  void cancel_hit(uint64_t key);

 private:
  struct MonitoredProcess {
    ProcessPointer process;
    FileDescriptor pidfd;     // Absent before Linux 5.3.
    bool is_ordered = false;  // It was alive when `epoll_` got `pidfd`.
    // Guarded by `mutex_`.
    EventPublisher publisher;
    uint64_t change_count = 0;  // An observation that overlaps a change is outdated.
    bool has_unconfirmed_stop = false;
    StopPollFilter poll_filter;
    pid_t marked_thread_id = 0;  // 0 unless it is at a breakpoint.
    bool is_resuming = false;    // The next event follows a continuation.
  };
  using MonitoredPointer = std::shared_ptr<MonitoredProcess>;

  // Requires `mutex_`.
  Result<MonitoredPointer> add_process(const ProcessPointer& process);
  void observe_process(MonitoredProcess& monitored, bool is_first_observation);
  // These require `mutex_`.
  static void publish_delayed_stop(MonitoredProcess& monitored);
  static void finish_resume(MonitoredProcess& monitored);
  void publish_exit(MonitoredProcess& monitored, int wait_status);
  void record_change(MonitoredProcess& monitored);
  // Publishes the exits of `epoll_`, for which it waits until `deadline`.
  void receive_exits(TimePoint deadline);
  void poll_processes(const std::stop_token& stop_token);

  const std::shared_ptr<EventCount> event_count_ = std::make_shared<EventCount>();
  const std::shared_ptr<const EventQueue::Waiter> waiter_;
  std::mutex mutex_;
  std::map<uint64_t, MonitoredPointer> processes_;  // By key.
  std::set<uint64_t> keys_with_breakpoints_;
  HitCheck check_hits_;
  uint64_t last_exit_time_ns_ = 0;
  FileDescriptor epoll_;   // Has each pidfd with its key, and `wakeup_` with 0.
  FileDescriptor wakeup_;  // An eventfd, for a change of `processes_`.
  std::jthread thread_;    // Started by the first process.
};

}  // namespace tgfs::process
