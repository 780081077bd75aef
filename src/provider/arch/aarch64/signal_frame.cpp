#include "provider/arch/signal_frame.h"

#include <ucontext.h>

#include <csignal>

namespace tgfs::arch {

std::span<const uint8_t> get_signal_trampoline_code() {
  // mov x8, #139; svc #0
  static constexpr auto kCode = std::to_array<uint8_t>({0x68, 0x11, 0x80, 0xd2, 0x01, 0x00, 0x00, 0xd4});
  return kCode;
}

uint64_t get_signal_frame_offset(RegisterNumber number) {
  // sp and pc follow x30, as in DWARF.
  return sizeof(siginfo_t) + offsetof(ucontext_t, uc_mcontext.regs) + number * sizeof(uint64_t);
}

}  // namespace tgfs::arch
