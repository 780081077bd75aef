// Bounds the data of the writes that are in transit. Every link to a slow child keeps a copy of each, in the
// front end and in the relays, so the window is the flow control of the whole tree.
#pragma once

#include <functional>
#include <list>

#include "base/common/memory_budget.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class WriteWindow {
 public:
  // Sends the write, which calls `on_end` when it is no longer pending, and never before this call returns.
  using Starter = std::function<void(std::function<void()> on_end)>;

  WriteWindow(Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget)
      : coordinator_(coordinator), max_bytes_(budget->get_limit_bytes() / 3), memory_(budget) {}

  // Reserves enough for a write of `transit_bytes` to start once the window is empty. If this succeeds, the
  // caller passes the same value to `start_write`.
  Status admit_write(uint64_t transit_bytes);
  // Runs `start` when the write fits. One that still waits at `deadline` starts then, and so sends nothing.
  void start_write(uint64_t transit_bytes, TimePoint deadline, Starter start);

 private:
  struct WaitingWrite {
    uint64_t transit_bytes = 0;
    Starter start;
    Coordinator::TimerId deadline_timer;
  };

  void start_fitting_writes();
  void run_write(std::list<WaitingWrite>::iterator position, uint64_t reserved_bytes);

  Coordinator& coordinator_;
  uint64_t max_bytes_;
  MemoryReservation
      memory_;  // Its size counts the running writes. Its capacity holds any one admitted write.
  size_t admitted_count_ = 0;
  std::list<WaitingWrite> waiting_;
};

}  // namespace tgfs
