// Finds the clock reads of a loop that do not pass the breakpoints in the vDSO.
#pragma once

#include "provider/process/capture/address_space.h"
#include "provider/process/evidence/thread_tracker.h"

namespace tgfs::process {

struct ClockReads {
  bool has_uncounted_read = false;       // Of the cycle counter, the CPU time or a timer.
  std::vector<uint64_t> call_addresses;  // Of the nearest calls of a clock that uses the vDSO.
  bool has_uncounted_transfer = false;  // It can reach a call such as `splice`, whose bytes no counter shows.
};

// Searches the paths from the program's frames in `sample`, and the functions that they call. Enters neither
// the system's libraries nor those of MPI. A computed call may reach any cycle counter read of the caller's
// file, and any function whose address is in the sample or in that file's variables. Of a function whose
// address is in the objects that those point to, only the start is searched.
ClockReads find_clock_reads(const Process& process, AddressSpace& address_space, const ThreadSample& sample);

}  // namespace tgfs::process
