// The events of a process, from its provider to each open `events` file. See docs/events.md.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace tgfs {

// An open file keeps this many unread events of each member.
inline constexpr size_t kMaxQueuedEventCount = 64;

struct ProcessEvent {
  std::string text;      // One line without its newline: the kind, and then any detail.
  uint64_t time_ns = 0;  // Since the epoch, on the host's clock.
  bool is_exit = false;  // No event follows.
  // Among such events of one node server, `time_ns` increases by at least 1 us in the kernel's order.
  bool is_ordered = false;
};

// The unread events of one member of one open file. Thread-safe.
class EventQueue {
 public:
  using Flag = std::shared_ptr<std::atomic<bool>>;
  // Blocks until another thread has added an event to any queue of the provider since the previous call, or
  // for about a second.
  using Waiter = std::function<void()>;

  // `waiter` is null if only the node server's event loop adds events.
  explicit EventQueue(std::shared_ptr<const Waiter> waiter) : waiter_(std::move(waiter)) {}

  const std::shared_ptr<const Waiter>& get_waiter() const { return waiter_; }
  // Drops the oldest event of a full queue, and counts it in a gap.
  void add_event(const ProcessEvent& event);
  // Empties the queue. Each later event sets `has_events`.
  std::vector<ProcessEvent> take_events(const Flag& has_events);
  // Returns one line for each queued event.
  std::string format_events();

 private:
  const std::shared_ptr<const Waiter> waiter_;
  std::mutex mutex_;
  std::vector<ProcessEvent> events_;
  uint64_t dropped_count_ = 0;
  uint64_t gap_time_ns_ = 0;  // Of the first dropped event.
  Flag has_events_;
};

}  // namespace tgfs
