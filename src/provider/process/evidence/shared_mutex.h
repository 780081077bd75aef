// The owner of a mutex in memory that several processes share.
#pragma once

#include "provider/process/evidence/descriptor_waits.h"

namespace tgfs::process {

// Returns the process that maps the mutex at `address` and has the thread `owner_id` in its own PID
// namespace. The peer is unknown if several do. Returns nothing if `address` is in private memory.
std::optional<evidence::Peer> find_shared_mutex_owner(const Process& waiter, uint64_t address, pid_t owner_id,
                                                      const EvidenceSources& sources);

}  // namespace tgfs::process
