// A node's part of the open `events` files. See protocol/overlay/event_messages.h.
#pragma once

#include <map>

#include "protocol/node_server/node_result.h"
#include "protocol/overlay/event_messages.h"
#include "provider/entry/event_queue.h"

namespace tgfs {

class EventServer {
 public:
  using NoticeSender = std::function<void(EventNotice notice)>;

  // A notice is repeated at `repeat_interval` until its events are taken. `on_worker_done` must lead to a
  // call of `finish_event`.
  EventServer(Environment& environment, Duration repeat_interval, NoticeSender send_notice,
              std::function<void()> on_worker_done)
      : environment_(environment),
        repeat_interval_(repeat_interval),
        send_notice_(std::move(send_notice)),
        on_worker_done_(std::move(on_worker_done)) {}

  // Runs an EventsOperation on `files`, which are the members of `group`.
  NodeResult take_events(const OperationContext& context, uint64_t group, std::span<const EntryPointer> files,
                         uint64_t first_lost_operation);
  void retain_groups(const RangeSet& open_groups);
  // Sends the notices that are due, and returns when the next one is.
  TimePoint finish_event();

 private:
  struct Subscription {
    NodeId node = kNoNode;
    EventQueue::Flag has_events = std::make_shared<std::atomic<bool>>();
    TimePoint notice_time;
    // The last events that were taken, until a later operation confirms them.
    uint64_t operation = 0;
    std::string state;
  };

  void start_wait();

  Environment& environment_;
  Duration repeat_interval_;
  NoticeSender send_notice_;
  std::function<void()> on_worker_done_;
  std::map<uint64_t, Subscription> subscriptions_;  // By group.
  std::shared_ptr<const EventQueue::Waiter> waiter_;
  bool is_waiting_ = false;
};

}  // namespace tgfs
