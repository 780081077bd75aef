// The memory in which one connection's client gets large payloads, without a copy through the socket. Its
// pages are reused, because new ones cost more than that copy: see journal/mount-process.md.
#pragma once

#include <array>

#include "base/common/chunked_content.h"
#include "base/common/file_descriptor.h"
#include "base/common/memory_budget.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

class PayloadArena {
 public:
  PayloadArena(EventLoop& loop, std::shared_ptr<MemoryBudget> budget);

  // Renders `content` into a free slot, on several cores, and returns the slot's index. Returns nothing if
  // the socket is the cheaper way, or if the slots, the budget or this process's limits have no room. The
  // readers of one range of a result share a slot.
  std::optional<size_t> store_content(const ChunkedContent& content);
  // Ends one use of the slot.
  void release_slot(size_t index);
  // Returns the memfd for the client at the first call, and later no descriptor.
  FileDescriptor take_descriptor() { return std::move(client_file_); }

 private:
  struct Slot {
    std::shared_ptr<char> data;  // Its mapping, once it has pages.
    SharedReservation memory;
    size_t use_count = 0;
    ChunkedContent::Key content;
  };

  bool prepare_slot(size_t index, uint64_t size);
  void free_idle_slots();

  std::shared_ptr<MemoryBudget> budget_;
  FileDescriptor file_;
  FileDescriptor client_file_;
  std::array<Slot, client_protocol::kSlotCount> slots_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace tgfs
