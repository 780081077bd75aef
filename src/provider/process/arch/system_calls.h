// The system call ABI, and how each call responds to a ptrace stop.
#pragma once

#include <span>

#include "provider/process/arch/user_registers.h"

namespace tgfs::process {

inline constexpr std::array kArgumentRegisters = {unwind::kRdi, unwind::kRsi, unwind::kRdx,
                                                  unwind::kR10, unwind::kR8,  unwind::kR9};

// Whether the kernel continues the call after a stop, with the same result and at the same deadline.
bool is_exactly_resumable(uint64_t system_call);

// Returns the indexes of the arguments that are descriptors which the call reads or writes.
std::vector<size_t> get_descriptor_arguments(uint64_t system_call);

// Makes the kernel restart a call that the stop alone has failed with EINTR. The thread is in a ptrace stop
// of the calling thread.
void restart_system_call(pid_t thread_id, const UserRegisters& registers);

}  // namespace tgfs::process
