// Runs the operations of each group one at a time, in order, and closes a group after its last use.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "protocol/overlay/coordinator.h"

namespace tgfs {

class OperationQueues {
 public:
  // Starts an operation, which calls `on_end` when it is no longer pending, and never before this call
  // returns.
  using Starter = std::function<void(std::function<void()> on_end)>;

  explicit OperationQueues(Coordinator& coordinator) : coordinator_(coordinator) {}

  void retain_group(uint64_t group) { ++queues_[group].reference_count; }
  void release_group(uint64_t group);
  // An operation that still waits at `deadline` starts then, out of order; past its deadline, it sends
  // nothing.
  void enqueue_operation(uint64_t group, TimePoint deadline, Starter start);

 private:
  struct WaitingOperation {
    Starter start;
    Coordinator::TimerId deadline_timer;
  };

  struct Queue {
    size_t reference_count = 0;  // Handles, and the running operation.
    bool is_running = false;
    std::list<WaitingOperation> waiting;
  };

  void start_next(uint64_t group);
  Starter take_operation(Queue& queue, std::list<WaitingOperation>::iterator position);

  Coordinator& coordinator_;
  std::map<uint64_t, Queue> queues_;
};

}  // namespace tgfs
