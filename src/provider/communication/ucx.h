// Tagged messages of UCX, the transport on which MPICH matches them.
#pragma once

#include <optional>
#include <vector>

#include "provider/communication/library_memory.h"

namespace tgfs::communication {

struct UcxMessage {
  uint64_t tag = 0;
  uint64_t tag_mask = UINT64_MAX;
  uint64_t byte_count = 0;
  uint64_t worker = 0;
  uint64_t endpoint = 0;  // Of a send.
};

// `handle` is the request as UCX has returned it, and `owner` the request of MPICH to which it points. Each
// returns nothing unless the request has a known layout.
std::optional<UcxMessage> read_ucx_receive(LibraryMemory& memory, uint64_t handle, uint64_t owner);
std::optional<UcxMessage> read_ucx_send(LibraryMemory& memory, uint64_t handle, uint64_t owner);

// Returns at most `max_count` messages that have arrived at `worker` without a receive, or none if it is no
// worker.
std::vector<UcxMessage> list_unmatched_ucx_messages(LibraryMemory& memory, uint64_t worker, size_t max_count);

}  // namespace tgfs::communication
