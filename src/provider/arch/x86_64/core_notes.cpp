#include "provider/arch/core_notes.h"

#include <elf.h>

#include <cstring>

namespace tgfs::arch {

uint16_t get_elf_machine() { return EM_X86_64; }

// The thread pointer is a general register here.
std::vector<CoreNote> make_register_notes(const UserRegisters& /*registers*/,
                                          std::span<const uint64_t> vector_registers) {
  user_fpregs_struct state{};
  if (vector_registers.size_bytes() < sizeof state.xmm_space) return {};
  std::memcpy(state.xmm_space, vector_registers.data(), sizeof state.xmm_space);
  return {{"CORE", NT_PRFPREG, {reinterpret_cast<const char*>(&state), sizeof state}}};
}

}  // namespace tgfs::arch
