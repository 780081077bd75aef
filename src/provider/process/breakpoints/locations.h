// The run-time addresses of a breakpoint's location.
#pragma once

#include "provider/process/capture/address_space.h"

namespace tgfs::process {

// Searches the program, and the libraries if that lacks `location`. The result is empty if an answer is
// missing. For kCrashLocation, the first address is that of `raise`, and the others are MPI's abort
// functions.
Result<std::vector<uint64_t>> find_breakpoint_addresses(AddressSpace& address_space,
                                                        std::string_view location, QueryContext& queries);

}  // namespace tgfs::process
