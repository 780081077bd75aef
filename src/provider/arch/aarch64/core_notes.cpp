#include "provider/arch/core_notes.h"

#include <elf.h>

#include <cstring>

namespace tgfs::arch {

uint16_t get_elf_machine() { return EM_AARCH64; }

std::vector<CoreNote> make_register_notes(const UserRegisters& registers,
                                          std::span<const uint64_t> vector_registers) {
  std::vector<CoreNote> notes{
      {"LINUX", NT_ARM_TLS, {reinterpret_cast<const char*>(&registers.thread_pointer), sizeof(uint64_t)}}};
  user_fpsimd_struct state{};
  if (vector_registers.size_bytes() < sizeof state.vregs) return notes;
  std::memcpy(state.vregs, vector_registers.data(), sizeof state.vregs);
  notes.push_back({"CORE", NT_PRFPREG, {reinterpret_cast<const char*>(&state), sizeof state}});
  return notes;
}

}  // namespace tgfs::arch
