#include "provider/arch/signal_frame.h"

#include <ucontext.h>

namespace tgfs::arch {

std::span<const uint8_t> get_signal_trampoline_code() {
  // mov $15, %rax; syscall
  static constexpr auto kCode = std::to_array<uint8_t>({0x48, 0xc7, 0xc0, 0x0f, 0, 0, 0, 0x0f, 0x05});
  return kCode;
}

uint64_t get_signal_frame_offset(RegisterNumber number) {
  constexpr std::array<uint64_t, kRegisterCount> kIndexes = {
      REG_RAX, REG_RDX, REG_RCX, REG_RBX, REG_RSI, REG_RDI, REG_RBP, REG_RSP, REG_R8,
      REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RIP};
  return offsetof(ucontext_t, uc_mcontext.gregs) + kIndexes[number] * sizeof(greg_t);
}

}  // namespace tgfs::arch
