// The registers of this architecture, and their roles in calls. aarch64/abi.h and x86_64/abi.h define the
// same names.
#pragma once

#include <optional>

#if defined(__x86_64__)
#include "provider/arch/x86_64/abi.h"
#elif defined(__aarch64__)
#include "provider/arch/aarch64/abi.h"
#else
#error "tgfs supports only x86-64 and aarch64."
#endif

namespace tgfs::arch {

// A register whose value is unknown is empty.
using Registers = std::array<std::optional<uint64_t>, kRegisterCount>;

// A call stores the return address in the register kReturnAddressColumn, and not on the stack.
inline constexpr bool kHasLinkRegister = kReturnAddressColumn != kProgramCounter;
// What a call pushes.
inline constexpr uint64_t kCallStackBytes = kHasLinkRegister ? 0 : sizeof(uint64_t);
// A frame pointer points to its caller's frame pointer, and the return address is this far above.
inline constexpr uint64_t kReturnAddressOffset = 8;
// Of the stack pointer at a call.
inline constexpr uint64_t kStackAlignment = 16;

}  // namespace tgfs::arch
