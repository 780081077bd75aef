// A stop that ends with the node server.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// While a lease exists, the kernel sends SIGCONT to its process if this process dies, even by SIGKILL.
// Destruction sends nothing.
using StopLease = std::shared_ptr<const DescriptorPair>;

Result<StopLease> create_stop_lease(const Process& process);

}  // namespace tgfs::process
