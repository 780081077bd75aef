// How each system call responds to a ptrace stop.
#pragma once

#include <vector>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// Whether the kernel continues the call after a stop, with the same result and at the same deadline.
bool is_exactly_resumable(uint64_t system_call, const Registers& registers);

// Returns the indexes of the arguments that are descriptors which the call reads or writes.
std::vector<size_t> get_descriptor_arguments(uint64_t system_call);

}  // namespace tgfs::arch
