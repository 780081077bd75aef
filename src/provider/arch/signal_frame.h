// The frame that the kernel pushes for a signal handler, for trampolines without call frame information.
#pragma once

#include <span>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// The instructions that call rt_sigreturn.
std::span<const uint8_t> get_signal_trampoline_code();

// Returns where the frame has the interrupted value of a register, from the trampoline's stack pointer.
uint64_t get_signal_frame_offset(RegisterNumber number);

}  // namespace tgfs::arch
