// Sends the events of one process to the queues of its open `events` files.
#pragma once

#include "provider/entry/event_queue.h"

namespace tgfs {

inline constexpr std::string_view kEventsFileName = "events";

// Not thread-safe.
class EventPublisher {
 public:
  // The queue starts with the event that has stopped or ended the process, if that still holds.
  std::shared_ptr<EventQueue> create_queue(std::shared_ptr<const EventQueue::Waiter> waiter = nullptr);
  bool has_queues();
  bool is_stopped() const { return is_stopped_; }
  bool has_exited() const { return state_.is_exit; }

  // Each does nothing after `publish_exit`.
  void publish_notice(std::string text);
  void publish_stop(std::string text = "stopped");
  // Does nothing unless the process is stopped.
  void publish_continuation();
  // `wait_status` is as for waitpid, or -1 if it is unknown. Unless `ordered_time_ns` is 0, it is the event's
  // time, and the event has `is_ordered`.
  void publish_exit(int wait_status, uint64_t ordered_time_ns = 0);

 private:
  ProcessEvent publish_event(std::string text, bool is_exit = false, uint64_t ordered_time_ns = 0);

  std::vector<std::weak_ptr<EventQueue>> queues_;
  ProcessEvent state_;
  bool is_stopped_ = false;
};

// Returns the current value for ProcessEvent::time_ns.
uint64_t get_event_time_ns();

// Returns a name such as `SIGSEGV`, or else the number.
std::string format_signal_name(int signal_number);

}  // namespace tgfs
