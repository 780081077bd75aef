// What the number and the arguments of a sleeping thread's system call mean.
#pragma once

#include <vector>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// Headers before Linux 5.1 lack this number.
inline constexpr uint64_t kIoUringEnterCall = 426;
// The result with which an interrupted call continues as restart_syscall: -ERESTART_RESTARTBLOCK.
inline constexpr int64_t kContinueResult = -516;

// After a stop, a timed wait continues as restart_syscall with the arguments of the original call. Only
// futex, poll and the sleeps do so, and their arguments differ in shape.
uint64_t find_restarted_call(const std::array<uint64_t, 6>& arguments);
// Distinguishes nanosleep from clock_nanosleep.
uint64_t find_restarted_sleep(uint64_t first_argument);

// Returns the indexes of the arguments that are descriptors which the call reads or writes.
std::vector<size_t> get_descriptor_arguments(uint64_t system_call);

}  // namespace tgfs::arch
