// The procedure call standard of aarch64 (AAPCS64). x86_64/abi.h describes each constant.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tgfs::arch {

// clang-format off
enum RegisterNumber : uint8_t {
  kX0, kX1, kX2, kX3, kX4, kX5, kX6, kX7, kX8, kX9, kX10, kX11, kX12, kX13, kX14, kX15,
  kX16, kX17, kX18, kX19, kX20, kX21, kX22, kX23, kX24, kX25, kX26, kX27, kX28, kX29, kX30, kSp, kPc,
  kRegisterCount
};
// clang-format on

inline constexpr RegisterNumber kStackPointer = kSp;
inline constexpr RegisterNumber kFramePointer = kX29;
inline constexpr RegisterNumber kProgramCounter = kPc;
inline constexpr RegisterNumber kFirstArgumentRegister = kX0;
inline constexpr RegisterNumber kReturnAddressColumn = kX30;
inline constexpr std::array kCalleeSavedRegisters = {kX19, kX20, kX21, kX22, kX23, kX24,
                                                     kX25, kX26, kX27, kX28, kX29};
inline constexpr std::array<uint8_t, 8> kCallArgumentRegisters = {0, 1, 2, 3, 4, 5, 6, 7};  // Of a function.
inline constexpr std::array kArgumentRegisters = {kX0, kX1, kX2, kX3, kX4, kX5};
inline constexpr unsigned kFirstVectorRegister = 64;
inline constexpr size_t kVectorRegisterCount = 32;

// Whether find_finished_call works on every kernel.
inline constexpr bool kCanAlwaysCompleteCalls = false;

inline constexpr RegisterNumber kResultRegister = kX0;  // Of a system call.

inline constexpr size_t kMaxInstructionBytes = 12;

inline constexpr uint64_t kPthreadThreadIdOffset = 208;

// Removes the code of pointer authentication. Its bits are the same in all processes of a kernel, so this
// needs no NT_ARM_PAC_MASK, which only a stopped thread has.
inline uint64_t strip_signature(uint64_t return_address) {
  // XPACLRI, which does nothing on a processor without pointer authentication.
  asm("mov x30, %0\n hint #7\n mov %0, x30" : "+r"(return_address) : : "x30");
  return return_address;
}

inline constexpr std::array<uint8_t, 4> kSystemCallCode = {0x01, 0x00, 0x00, 0xd4};

}  // namespace tgfs::arch
