#include "provider/entry/event_publisher.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <chrono>
#include <cstring>
#include <utility>

namespace tgfs {

std::shared_ptr<EventQueue> EventPublisher::create_queue(std::shared_ptr<const EventQueue::Waiter> waiter) {
  auto queue = std::make_shared<EventQueue>(std::move(waiter));
  if (is_stopped_ || has_exited()) queue->add_event(state_);
  has_queues();
  queues_.push_back(queue);
  return queue;
}

bool EventPublisher::has_queues() {
  std::erase_if(queues_, [](const auto& queue) { return queue.expired(); });
  return !queues_.empty();
}

void EventPublisher::publish_notice(std::string text) {
  if (!has_exited()) publish_event(std::move(text));
}

void EventPublisher::publish_stop(std::string text) {
  if (has_exited()) return;
  state_ = publish_event(std::move(text));
  is_stopped_ = true;
}

void EventPublisher::publish_continuation() {
  if (std::exchange(is_stopped_, false)) publish_event("continued");
}

void EventPublisher::publish_exit(int wait_status, uint64_t ordered_time_ns) {
  if (has_exited()) return;
  is_stopped_ = false;
  std::string text = "exited";
  if (wait_status >= 0) {
    text = WIFSIGNALED(wait_status) ? "killed " + format_signal_name(WTERMSIG(wait_status))
                                    : fmt::format("exited {}", WEXITSTATUS(wait_status));
  }
  state_ = publish_event(std::move(text), /*is_exit=*/true, ordered_time_ns);
}

ProcessEvent EventPublisher::publish_event(std::string text, bool is_exit, uint64_t ordered_time_ns) {
  const bool is_ordered = ordered_time_ns != 0;
  ProcessEvent event{std::move(text), is_ordered ? ordered_time_ns : get_event_time_ns(), is_exit,
                     is_ordered};
  for (const auto& weak_queue : queues_) {
    if (const auto queue = weak_queue.lock()) queue->add_event(event);
  }
  return event;
}

uint64_t get_event_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string format_signal_name(int signal_number) {
  const char* name = sigabbrev_np(signal_number);
  return name != nullptr ? fmt::format("SIG{}", name) : std::to_string(signal_number);
}

}  // namespace tgfs
