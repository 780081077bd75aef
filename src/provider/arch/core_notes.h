// The parts of an ELF core file that depend on the architecture.
#pragma once

#include <string>

#include "provider/arch/user_registers.h"

namespace tgfs::arch {

struct CoreNote {
  std::string_view owner;
  uint32_t type = 0;
  std::string bytes;
};

uint16_t get_elf_machine();

// Returns the notes between a thread's NT_PRSTATUS and its NT_PRFPREG.
std::vector<CoreNote> make_register_notes(const UserRegisters& registers);

// For a thread that sleeps in `system_call`. The unknown registers are 0.
UserRegisters make_user_registers(const Registers& registers, std::optional<uint64_t> system_call,
                                  uint64_t thread_pointer);

}  // namespace tgfs::arch
