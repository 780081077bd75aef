// The registers and memory of the thread being unwound.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#ifndef __x86_64__
#error "The unwinder supports only x86-64."
#endif

namespace tgfs::unwind {

// The DWARF register numbers of the x86-64 System V ABI.
// clang-format off
enum RegisterNumber : uint8_t {
  kRax, kRdx, kRcx, kRbx, kRsi, kRdi, kRbp, kRsp, kR8, kR9, kR10, kR11, kR12, kR13, kR14, kR15, kRip,
  kRegisterCount
};
// clang-format on

// A register whose value is unknown is empty.
using Registers = std::array<std::optional<uint64_t>, kRegisterCount>;

class Memory {
 public:
  virtual ~Memory() = default;

  // Copies from `address` to `buffer`. Returns the number of bytes before the first unreadable one.
  virtual size_t read_bytes(uint64_t address, std::span<std::byte> buffer) = 0;

  template <typename Value>
  std::optional<Value> read_value(uint64_t address) {
    Value value{};
    if (read_bytes(address, std::as_writable_bytes(std::span(&value, 1))) != sizeof(value))
      return std::nullopt;
    return value;
  }
};

}  // namespace tgfs::unwind
