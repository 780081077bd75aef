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

// Linux reports a stop only to the parent, so the stops of other programs are polled. Thread-safe.
class EventMonitor {
 public:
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
  // A stop of such a process waits for its `publish_hit`.
  void set_has_breakpoints(uint64_t key, bool has_breakpoints);

 private:
  struct MonitoredProcess {
    ProcessPointer process;
    FileDescriptor pidfd;  // Absent before Linux 5.3.
    // Guarded by `mutex_`.
    EventPublisher publisher;
    uint64_t change_count = 0;                 // An observation that overlaps a change is outdated.
    TimePoint unpublished_stop_time = kNever;  // Of a stop that may be a hit.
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
  void poll_processes(const std::stop_token& stop_token);

  const std::shared_ptr<EventCount> event_count_ = std::make_shared<EventCount>();
  const std::shared_ptr<const EventQueue::Waiter> waiter_;
  std::mutex mutex_;
  std::map<uint64_t, MonitoredPointer> processes_;  // By key.
  std::set<uint64_t> keys_with_breakpoints_;
  FileDescriptor wakeup_;  // An eventfd, for a change of `processes_`.
  std::jthread thread_;    // Started by the first process.
};

}  // namespace tgfs::process
