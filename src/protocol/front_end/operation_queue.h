// Runs the operations of each open one at a time, in order, and closes a group after its last use. Opens that
// shared a trip have one group on the nodes, but a queue each, so that no client waits for another.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/common/control_command.h"
#include "base/common/lease_set.h"
#include "base/common/state_journal.h"
#include "protocol/front_end/shared_trips.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class OperationQueues {
 public:
  using QueueId = uint64_t;
  // Starts an operation, which calls `on_end` when it is no longer pending, and never before this call
  // returns.
  using Starter = std::function<void(std::function<void()> on_end)>;

  OperationQueues(Coordinator& coordinator, const SharedTrips<Report>& shared_reads)
      : coordinator_(coordinator), shared_reads_(shared_reads) {}

  // Records the owners of leases in `journal` from now on. `first_id` exceeds the IDs of earlier front ends.
  void attach_journal(std::shared_ptr<StateJournal> journal, QueueId first_id) {
    journal_ = std::move(journal);
    next_id_ = first_id;
  }
  // Adds a reference to a queue of an earlier front end.
  void inherit_queue(QueueId id, uint64_t group, LeaseOwner lease_owner);
  // The new queue has one reference.
  QueueId create_queue(uint64_t group);
  void retain_queue(QueueId id) { ++queues_.at(id).reference_count; }
  void release_queue(QueueId id);
  // Sets the lease owners of `request`, a command to `ctl`. A queue has an owner from its first `stop_for`
  // on, even if that fails.
  void set_lease_owners(QueueId id, ControlCommand::Kind command, WriteRequest& request);

  // An operation that still waits at `deadline` starts then, out of order; past its deadline, it sends
  // nothing. Consecutive operations whose `shared_call` values can share a trip start together.
  // `reader` is the handle of a read, and 0 for a write.
  void enqueue_operation(QueueId id, TimePoint deadline, Starter start, GroupHandle reader = 0,
                         std::optional<SharedCall> shared_call = {});
  // Takes the reads of `reader` out of the order, because no client awaits their results. They still end.
  void abandon_reads(QueueId id, GroupHandle reader);

 private:
  struct WaitingOperation {
    Starter start;
    GroupHandle reader = 0;
    std::optional<SharedCall> shared_call;
    Coordinator::TimerId deadline_timer;
  };

  struct Queue {
    uint64_t group = 0;
    size_t reference_count = 1;               // Handles, and running operations.
    std::map<uint64_t, GroupHandle> running;  // The `reader` of each running operation, by a unique ID.
    std::optional<SharedCall> running_call;   // Of the first running operation.
    std::list<WaitingOperation> waiting;
    LeaseOwner lease_owner = kNoLeaseOwner;
  };

  bool can_start(const Queue& queue, const std::optional<SharedCall>& call) const;
  void start_next(QueueId id);
  void end_operation(QueueId id, uint64_t operation_id);
  Starter take_operation(Queue& queue, std::list<WaitingOperation>::iterator position);

  Coordinator& coordinator_;
  const SharedTrips<Report>& shared_reads_;
  std::map<QueueId, Queue> queues_;
  std::map<uint64_t, size_t> queue_counts_;  // By group.
  QueueId next_id_ = 1;
  LeaseOwner last_lease_owner_ = kNoLeaseOwner;
  std::shared_ptr<StateJournal> journal_ = std::make_shared<StateJournal>();
};

}  // namespace tgfs
