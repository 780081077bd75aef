// The registers and memory of the thread being unwound.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "provider/arch/abi.h"

namespace tgfs::unwind {

using namespace arch;  // NOLINT(google-build-using-namespace)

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

  // Returns 0 if `address` is unreadable.
  uint64_t read_return_address(uint64_t address) {
    return strip_signature(read_value<uint64_t>(address).value_or(0));
  }
};

}  // namespace tgfs::unwind
