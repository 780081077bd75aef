// How each system call responds to a ptrace stop.
#pragma once

#include <vector>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// Whether the kernel continues the call after a stop, with the same result and at the same deadline,
// provided that its descriptors and its futex word are unchanged.
bool is_exactly_resumable(uint64_t system_call, const Registers& registers);

// Whether a stop or an ignored signal can make the call return a short count, or fail with EINTR without any
// effect, instead of restarting (signal(7)).
bool can_end_at_wakeup(uint64_t system_call);

// After a stop, a timed wait continues as restart_syscall with the arguments of the original call. Only
// futex, poll and the sleeps do so, and their arguments differ in shape.
uint64_t find_restarted_call(const std::array<uint64_t, 6>& arguments);
// Distinguishes nanosleep from clock_nanosleep.
uint64_t find_restarted_sleep(uint64_t first_argument);

// Returns the indexes of the arguments that are descriptors which the call reads or writes.
std::vector<size_t> get_descriptor_arguments(uint64_t system_call);

}  // namespace tgfs::arch
