#include "provider/arch/core_notes.h"

#include <elf.h>

namespace tgfs::arch {

uint16_t get_elf_machine() { return EM_X86_64; }

// The thread pointer is a general register here.
std::vector<CoreNote> make_register_notes(const UserRegisters& /*registers*/) { return {}; }

UserRegisters make_user_registers(const Registers& registers, std::optional<uint64_t> system_call,
                                  uint64_t thread_pointer) {
  UserRegisters result{{.orig_rax = system_call.value_or(UINT64_MAX), .fs_base = thread_pointer},
                       thread_pointer};
  user_regs_struct& values = result.general;
  const std::array fields = {&values.rax, &values.rdx, &values.rcx, &values.rbx, &values.rsi, &values.rdi,
                             &values.rbp, &values.rsp, &values.r8,  &values.r9,  &values.r10, &values.r11,
                             &values.r12, &values.r13, &values.r14, &values.r15, &values.rip};
  for (size_t number = 0; number < fields.size(); ++number) *fields[number] = registers[number].value_or(0);
  return result;
}

}  // namespace tgfs::arch
