// A wait for an event that takes no mutex. On a saturated host a woken thread preempts its waker, and would
// then wait a time slice for a mutex that the waker holds.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/common/time.h"

namespace tgfs {

// Thread-safe.
class EventCount {
 public:
  uint32_t get_count() const { return count_; }
  void add_event();
  // Returns at `deadline`, or once the count differs from `count`. May return earlier.
  void wait_for_event(uint32_t count, TimePoint deadline);

 private:
  std::atomic<uint32_t> count_ = 0;
  std::atomic<uint32_t> waiter_count_ = 0;
};

}  // namespace tgfs
