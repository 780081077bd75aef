// The registers and memory of the thread being unwound.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "provider/unwind/arch/registers.h"

namespace tgfs::unwind {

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
