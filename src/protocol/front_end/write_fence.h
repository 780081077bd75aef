// Ensures that no part of a write that has returned starts after a later write. Every write passes through
// it. See journal/write-expiry.md.
//
// 1. A write has an expiry, at which the nodes stop starting its parts. That is never after its deadline, or
//    after the time until which its caller waits. It is renewed while both allow it.
// 2. A node refuses a write as soon as it has seen a later list of pending operations. So a write whose
// caller
//    has left is taken off that list before the next one is sent.
// 3. That does not reach a paused node that shares a directory with another, or the predecessor of a node
//    server. So a write of files that a node has not confirmed returns only at its expiry, and the next one
//    of such a file waits for it if its caller has left. Any write awaits that expiry before it reaches a
//    successor.
// 4. A node refuses the front end of an earlier term once it has seen the new one. If a write were the first
// to
//    bring that term, it could be delayed beyond its return, and then follow a later write of the earlier
//    front end. So a node gets a write only after it has responded in this term. See journal/standby.md.
#pragma once

#include <list>

#include "base/common/write_expiry_limit.h"
#include "protocol/front_end/write_scope.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct WriteCall {
  std::shared_ptr<const TimePoint> caller_expiry;  // See GroupService::set_write_expiry. May be null.
  std::optional<WriteScope> file_scope;  // Empty for a write to processes, each of which has one node.
  // Runs when its data is no longer in transit, which can be long before `Exchange::on_done`.
  std::function<void()> on_transit_end;
};

class WriteFence {
 public:
  explicit WriteFence(Coordinator& coordinator) : coordinator_(coordinator) {}

  // As Coordinator::start_exchange, for a write, whose operation it ends before `on_done`. A target that
  // cannot get the write in time is `skipped`, and delays no other target.
  void start_exchange(Exchange exchange, WriteCall call);

 private:
  class FencedWrite;

  // Returns those of `nodes` that the other writes keep from getting `write` now.
  RangeSet find_blocked_nodes(const FencedWrite& write, const RangeSet& nodes);

  Coordinator& coordinator_;
  // Each stays until it has returned and no node can start a part of it.
  std::list<std::shared_ptr<FencedWrite>> writes_;
  uint64_t term_ = 0;
  // Those that have responded in `term_`. A node server that has restarted since has the members only of
  // opens to which it has responded too.
  RangeSet fenced_nodes_;
};

}  // namespace tgfs
