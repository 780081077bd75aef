// The x86-64 System V ABI.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tgfs::arch {

// DWARF's numbers.
// clang-format off
enum RegisterNumber : uint8_t {
  kRax, kRdx, kRcx, kRbx, kRsi, kRdi, kRbp, kRsp, kR8, kR9, kR10, kR11, kR12, kR13, kR14, kR15, kRip,
  kRegisterCount
};
// clang-format on

inline constexpr RegisterNumber kStackPointer = kRsp;
inline constexpr RegisterNumber kFramePointer = kRbp;
inline constexpr RegisterNumber kProgramCounter = kRip;
inline constexpr RegisterNumber kFirstArgumentRegister = kRdi;  // Of a function or a system call.
// Where call frame information stores the return address.
inline constexpr RegisterNumber kReturnAddressColumn = kRip;
inline constexpr std::array kCalleeSavedRegisters = {kRbx, kRbp, kR12, kR13, kR14, kR15};
inline constexpr std::array kArgumentRegisters = {kRdi, kRsi, kRdx, kR10, kR8, kR9};      // Of a system call.
inline constexpr std::array kCallArgumentRegisters = {kRdi, kRsi, kRdx, kRcx, kR8, kR9};  // Of a function.
// DWARF's number of the first register that read_vector_registers returns.
inline constexpr unsigned kFirstVectorRegister = 17;
inline constexpr size_t kVectorRegisterCount = 16;

// Whether find_finished_call works on every kernel.
inline constexpr bool kCanAlwaysCompleteCalls = true;

inline constexpr RegisterNumber kResultRegister = kRax;  // Of a system call.

// The most that decode_instruction reads.
inline constexpr size_t kMaxInstructionBytes = 15;

// Of `tid` in glibc's thread descriptor. glibc publishes it to libthread_db as _thread_db_pthread_tid.
inline constexpr uint64_t kPthreadThreadIdOffset = 720;

// Return addresses have no signature.
inline uint64_t strip_signature(uint64_t return_address) { return return_address; }

inline constexpr std::array<uint8_t, 2> kSystemCallCode = {0x0f, 0x05};

}  // namespace tgfs::arch
