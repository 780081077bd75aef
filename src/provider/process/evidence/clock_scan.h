// Finds the clock reads of a loop that do not pass the breakpoints in the vDSO.
#pragma once

#include "provider/process/capture/address_space.h"
#include "provider/process/evidence/thread_tracker.h"

namespace tgfs::process {

// Whether a path from the program's frames in `sample`, or a function that it calls, reads the cycle counter,
// the CPU time or a timer. Enters neither the system's libraries nor those of MPI. A computed call may reach
// any cycle counter read of the caller's file, and any function whose address is in the sample or in that
// file's variables.
bool can_reach_clock_read(AddressSpace& address_space, const ThreadSample& sample);

}  // namespace tgfs::process
