// The registers of the x86-64 System V ABI, and their roles in unwinding.
#pragma once

#include <elf.h>

#include <array>
#include <cstdint>

#ifndef __x86_64__
#error "The unwinder supports only x86-64."
#endif

namespace tgfs::unwind {

// DWARF's numbers.
// clang-format off
enum RegisterNumber : uint8_t {
  kRax, kRdx, kRcx, kRbx, kRsi, kRdi, kRbp, kRsp, kR8, kR9, kR10, kR11, kR12, kR13, kR14, kR15, kRip,
  kRegisterCount
};
// clang-format on

inline constexpr uint16_t kElfMachine = EM_X86_64;
inline constexpr RegisterNumber kStackPointer = kRsp;
inline constexpr RegisterNumber kFramePointer = kRbp;
inline constexpr RegisterNumber kProgramCounter = kRip;
inline constexpr RegisterNumber kFirstArgumentRegister = kRdi;  // Of a function or a system call.
// Where call frame information stores the return address.
inline constexpr RegisterNumber kReturnAddressColumn = kRip;
inline constexpr std::array kCalleeSavedRegisters = {kRbx, kRbp, kR12, kR13, kR14, kR15};

// A frame pointer points to its caller's frame pointer, and the return address is this far above.
inline constexpr uint64_t kReturnAddressOffset = 8;

}  // namespace tgfs::unwind
