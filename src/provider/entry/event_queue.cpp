#include "provider/entry/event_queue.h"

#include <fmt/format.h>

#include <utility>

namespace tgfs {

void EventQueue::add_event(const ProcessEvent& event) {
  const std::lock_guard lock(mutex_);
  if (events_.size() == kMaxQueuedEventCount) {
    if (dropped_count_++ == 0) gap_time_ns_ = events_.front().time_ns;
    events_.erase(events_.begin());
  }
  events_.push_back(event);
  if (has_events_) *has_events_ = true;
}

std::vector<ProcessEvent> EventQueue::take_events(const Flag& has_events) {
  const std::lock_guard lock(mutex_);
  if (has_events_ != has_events) has_events_ = has_events;
  if (dropped_count_ > 0)
    events_.insert(events_.begin(), {fmt::format("gap {}", std::exchange(dropped_count_, 0)), gap_time_ns_});
  return std::exchange(events_, {});
}

std::string EventQueue::format_events() {
  const std::lock_guard lock(mutex_);
  std::string text = dropped_count_ > 0 ? fmt::format("gap {}\n", dropped_count_) : "";
  for (const ProcessEvent& event : events_) text.append(event.text).push_back('\n');
  return text;
}

}  // namespace tgfs
