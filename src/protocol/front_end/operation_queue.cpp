#include "protocol/front_end/operation_queue.h"

namespace tgfs {

void OperationQueues::inherit_queue(QueueId id, uint64_t group, LeaseOwner lease_owner) {
  if (queues_.contains(id)) return retain_queue(id);
  if (++queue_counts_[group] == 1) coordinator_.add_group(group);
  queues_[id].group = group;
  queues_[id].lease_owner = lease_owner;
}

OperationQueues::QueueId OperationQueues::create_queue(uint64_t group) {
  ++queue_counts_[group];
  queues_[next_id_].group = group;
  return next_id_++;
}

void OperationQueues::release_queue(QueueId id) {
  if (--queues_.at(id).reference_count > 0) return;
  if (queues_.at(id).lease_owner != kNoLeaseOwner)
    journal_->erase_record(JournalTable::kLeaseOwners, encode_value(id));
  const uint64_t group = queues_.extract(id).mapped().group;
  if (--queue_counts_.at(group) > 0) return;
  queue_counts_.erase(group);
  coordinator_.remove_group(group);
}

void OperationQueues::set_lease_owners(QueueId id, ControlCommand::Kind command, WriteRequest& request) {
  LeaseOwner& owner = queues_.at(id).lease_owner;
  // Leases outlive a front end, so the numbers come from the clock.
  if (owner == kNoLeaseOwner &&
      (command == ControlCommand::Kind::kStopFor || command == ControlCommand::Kind::kBreak)) {
    owner = last_lease_owner_ =
        std::max<LeaseOwner>(last_lease_owner_ + 1, coordinator_.get_time().time_since_epoch().count());
    journal_->put_record(JournalTable::kLeaseOwners, encode_value(id), encode_value(owner));
  }
  request.lease_owner = owner;
  request.open_lease_owners.clear();
  if (owner != kNoLeaseOwner ||
      (command != ControlCommand::Kind::kRenew && command != ControlCommand::Kind::kRelease))
    return;
  for (const auto& [other_id, other] : queues_) {
    if (other.lease_owner != kNoLeaseOwner) request.open_lease_owners.push_back(other.lease_owner);
  }
}

void OperationQueues::enqueue_operation(QueueId id, TimePoint deadline, Starter start, GroupHandle reader,
                                        std::optional<SharedCall> shared_call) {
  Queue& queue = queues_.at(id);
  const auto position = queue.waiting.insert(queue.waiting.end(), {std::move(start), reader, shared_call});
  position->deadline_timer = coordinator_.start_timer(
      deadline, [this, &queue, position] { take_operation(queue, position)([] {}); });
  start_next(id);
}

// Invariant: a queue has one pending trip. Two could reach a node by different paths, in either order. So a
// further read starts only to join the trip for which the running ones still wait. Without another queue,
// that is any waiting trip.
bool OperationQueues::can_start(const Queue& queue, const std::optional<SharedCall>& call) const {
  if (queue.running.empty()) return true;
  return call && queue.running_call && call->can_share(*queue.running_call) &&
         queue_counts_.at(queue.group) == 1 && shared_reads_.has_waiting_call(call->key);
}

void OperationQueues::start_next(QueueId id) {
  Queue& queue = queues_.at(id);
  while (!queue.waiting.empty() && can_start(queue, queue.waiting.front().shared_call)) {
    if (queue.running.empty()) queue.running_call = queue.waiting.front().shared_call;
    const uint64_t operation_id = next_id_++;
    queue.running.emplace(operation_id, queue.waiting.front().reader);
    // The last handle may close meanwhile, and the nodes must keep the members until the operation has ended.
    retain_queue(id);
    take_operation(queue,
                   queue.waiting.begin())([this, id, operation_id] { end_operation(id, operation_id); });
  }
}

// Does nothing for an abandoned read.
void OperationQueues::end_operation(QueueId id, uint64_t operation_id) {
  const auto queue = queues_.find(id);
  if (queue == queues_.end() || queue->second.running.erase(operation_id) == 0) return;
  start_next(id);
  release_queue(id);
}

void OperationQueues::abandon_reads(QueueId id, GroupHandle reader) {
  Queue& queue = queues_.at(id);
  std::vector<Starter> starters;
  for (auto position = queue.waiting.begin(); position != queue.waiting.end();) {
    const auto current = position++;
    if (current->reader == reader) starters.push_back(take_operation(queue, current));
  }
  for (const auto& [operation_id, handle] : std::map(queue.running)) {
    if (handle == reader) end_operation(id, operation_id);
  }
  for (const Starter& start : starters) start([] {});
}

OperationQueues::Starter OperationQueues::take_operation(Queue& queue,
                                                         std::list<WaitingOperation>::iterator position) {
  Starter start = std::move(position->start);
  coordinator_.cancel_timer(position->deadline_timer);
  queue.waiting.erase(position);
  return start;
}

}  // namespace tgfs
