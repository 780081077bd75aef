// Admits a read by the size that an equal one has just had. The nodes read and digest every member before the
// front end learns a result's size, so clients that repeat refused reads would saturate them, and delay all
// other reads. See journal/memory-budgets.md.
#pragma once

#include <map>

#include "base/common/digest.h"
#include "base/common/memory_budget.h"
#include "base/common/time.h"

namespace tgfs {

class LargeReads {
 public:
  // Returns whether a recent read with `key` was large.
  bool contains(const Digest& key, TimePoint now);
  // Reserves the expected size in `memory`. The files may have shrunk since, so this fails only while another
  // large read holds memory.
  Status admit_read(const Digest& key, TimePoint now, const SharedReservation& memory);
  // Records that the read with `key` and `memory` needs at least `byte_count`.
  void raise_size(const Digest& key, TimePoint now, const SharedReservation& memory, uint64_t byte_count);

 private:
  struct Entry {
    uint64_t byte_count = 0;
    TimePoint expiry;
    std::weak_ptr<MemoryReservation> memory;  // Of the read that last had this size.
  };

  std::map<Digest, Entry> entries_;
};

}  // namespace tgfs
