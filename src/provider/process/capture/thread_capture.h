// Capture of one thread's stack or registers, with the least possible disturbance.
#pragma once

#include <sys/user.h>

#include "provider/process/capture/address_space.h"

namespace tgfs::process {

// Opens `address_space` if it is empty; the threads of a process share it.
Result<unwind::Stack> capture_stack(const Process& process, pid_t thread_id, ModuleCache& modules,
                                    std::optional<AddressSpace>& address_space);

Result<user_regs_struct> capture_registers(const Process& process, pid_t thread_id);

}  // namespace tgfs::process
