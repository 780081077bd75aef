// A thread's registers as ptrace and /proc present them.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <string_view>
#include <vector>

#include "provider/unwind/machine_state.h"

namespace tgfs::process {

using UserRegisters = user_regs_struct;

struct NamedRegister {
  std::string_view name;
  uint64_t value = 0;
};

unwind::Registers convert_registers(const UserRegisters& registers);
uint64_t get_thread_pointer(const UserRegisters& registers);

// Both are in the order of the file `registers`. The second omits the unknown ones.
std::vector<NamedRegister> name_registers(const UserRegisters& registers);
std::vector<NamedRegister> name_registers(const unwind::Registers& registers,
                                          std::optional<uint64_t> system_call);

// The thread is in a ptrace stop of the calling thread.
std::optional<UserRegisters> read_user_registers(pid_t thread_id);
std::vector<uint64_t> read_vector_registers(pid_t thread_id);

}  // namespace tgfs::process
