// Tagged messages of UCX, which matches them for MPICH and for Open MPI's pml=ucx.
#pragma once

#include <optional>
#include <set>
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

struct UcxWorker {
  uint64_t address = 0;
  uint64_t unexpected_list = 0;
};
// Returns those of `candidates` that are the address of a worker.
std::vector<UcxWorker> find_ucx_workers(LibraryMemory& memory, const std::set<uint64_t>& candidates);

// Returns at most `max_count` messages that have arrived at `worker` without a receive.
std::vector<UcxMessage> list_unmatched_ucx_messages(LibraryMemory& memory, const UcxWorker& worker,
                                                    size_t max_count);

// The same for the receives that no message has matched.
std::vector<UcxMessage> list_posted_ucx_receives(LibraryMemory& memory, const UcxWorker& worker,
                                                 size_t max_count);

}  // namespace tgfs::communication
