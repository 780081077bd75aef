#include "provider/arch/core_notes.h"

#include <elf.h>

namespace tgfs::arch {

uint16_t get_elf_machine() { return EM_AARCH64; }

std::vector<CoreNote> make_register_notes(const UserRegisters& registers) {
  return {
      {"LINUX", NT_ARM_TLS, {reinterpret_cast<const char*>(&registers.thread_pointer), sizeof(uint64_t)}}};
}

UserRegisters make_user_registers(const Registers& registers, std::optional<uint64_t> system_call,
                                  uint64_t thread_pointer) {
  UserRegisters result{{.sp = registers[kSp].value_or(0), .pc = registers[kPc].value_or(0)}, thread_pointer};
  for (size_t number = kX0; number <= kX30; ++number)
    result.general.regs[number] = registers[number].value_or(0);
  if (system_call) result.general.regs[kX8] = *system_call;
  return result;
}

}  // namespace tgfs::arch
