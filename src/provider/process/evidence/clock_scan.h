// Finds the clock reads of a loop that do not pass the breakpoints in the vDSO.
#pragma once

#include "provider/process/capture/address_space.h"

namespace tgfs::process {

// Whether a path from one of `addresses`, or a function that it calls, reads the cycle counter, the CPU time
// or a timer. Follows no computed call, and enters no library that has none of `addresses`.
bool can_reach_clock_read(AddressSpace& address_space, const std::vector<uint64_t>& addresses);

}  // namespace tgfs::process
