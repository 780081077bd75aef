// What the number and the arguments of a sleeping thread's system call mean.
#pragma once

#include <vector>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// After a stop, a timed wait continues as restart_syscall with the arguments of the original call. Only
// futex, poll and the sleeps do so, and their arguments differ in shape.
uint64_t find_restarted_call(const std::array<uint64_t, 6>& arguments);
// Distinguishes nanosleep from clock_nanosleep.
uint64_t find_restarted_sleep(uint64_t first_argument);

// Whether the call transfers no data, and Linux continues it with its original deadline after an interrupt.
bool is_restarted_exactly(uint64_t system_call);
// Whether it may continue as restart_syscall.
bool may_use_restart_call(uint64_t system_call);

// Returns the indexes of the arguments that are descriptors which the call reads or writes.
std::vector<size_t> get_descriptor_arguments(uint64_t system_call);

}  // namespace tgfs::arch
