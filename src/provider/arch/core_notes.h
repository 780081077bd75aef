// The parts of an ELF core file that depend on the architecture.
#pragma once

#include <span>
#include <string>

#include "provider/arch/user_registers.h"

namespace tgfs::arch {

struct CoreNote {
  std::string_view owner;
  uint32_t type = 0;
  std::string bytes;
};

uint16_t get_elf_machine();

// Returns the notes that follow a thread's NT_PRSTATUS. `vector_registers` has two words for each.
std::vector<CoreNote> make_register_notes(const UserRegisters& registers,
                                          std::span<const uint64_t> vector_registers);

}  // namespace tgfs::arch
