// Orders the writes of a standby that has taken over with those of its predecessor, which may still run.
//
// A node refuses the predecessor once it has seen the new term. If a write were the first to bring that term,
// it could be delayed beyond its return, and then follow a later write of the predecessor. So a node gets a
// write only after it has responded in this term. See journal/standby.md.
#pragma once

#include "protocol/overlay/coordinator.h"

namespace tgfs {

class WriteFence {
 public:
  explicit WriteFence(Coordinator& coordinator) : coordinator_(coordinator) {}

  // As Coordinator::start_exchange, for a write. A target that does not confirm the term is `skipped`, and
  // delays no other target.
  void start_exchange(Exchange exchange);

 private:
  class FencedWrite;

  Coordinator& coordinator_;
  uint64_t term_ = 0;
  // Those that have responded in `term_`. A node server that has restarted since has the members only of
  // opens to which it has responded too.
  RangeSet fenced_nodes_;
};

}  // namespace tgfs
