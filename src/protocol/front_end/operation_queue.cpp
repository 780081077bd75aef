#include "protocol/front_end/operation_queue.h"

namespace tgfs {

void OperationQueues::release_group(uint64_t group) {
  if (--queues_.at(group).reference_count > 0) return;
  queues_.erase(group);
  coordinator_.remove_group(group);
}

void OperationQueues::enqueue_operation(uint64_t group, TimePoint deadline, Starter start) {
  Queue& queue = queues_.at(group);
  const auto position = queue.waiting.insert(queue.waiting.end(), {std::move(start)});
  position->deadline_timer = coordinator_.start_timer(
      deadline, [this, &queue, position] { take_operation(queue, position)([] {}); });
  start_next(group);
}

void OperationQueues::start_next(uint64_t group) {
  Queue& queue = queues_.at(group);
  // Invariant: a group has one pending operation. Two could reach a node by different paths, in either order.
  if (queue.is_running || queue.waiting.empty()) return;
  queue.is_running = true;
  // The last handle may close meanwhile, and the nodes must keep the members until the operation has ended.
  retain_group(group);
  take_operation(queue, queue.waiting.begin())([this, group] {
    queues_.at(group).is_running = false;
    start_next(group);
    release_group(group);
  });
}

OperationQueues::Starter OperationQueues::take_operation(Queue& queue,
                                                         std::list<WaitingOperation>::iterator position) {
  Starter start = std::move(position->start);
  coordinator_.cancel_timer(position->deadline_timer);
  queue.waiting.erase(position);
  return start;
}

}  // namespace tgfs
