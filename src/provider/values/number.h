// Numbers in a process's memory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tgfs::values {

// How the source language writes numbers and indexes.
enum class Notation : uint8_t { kC, kFortran, kPython };

struct NumberType {
  enum class Kind : uint8_t { kSigned, kUnsigned, kBoolean, kFloat, kBfloat16, kComplex };

  Kind kind = Kind::kSigned;
  // An integer has up to 16 bytes. A float is a half, a `float`, a `double` or a `long double`, and a complex
  // number has two `float` or `double`.
  uint64_t size = 0;

  bool operator==(const NumberType&) const = default;
};

float convert_half(uint16_t bits);
float convert_bfloat16(uint16_t bits);

// `bytes` has `type.size` bytes. A float gets the shortest text that identifies it.
std::string format_number(NumberType type, std::string_view bytes, Notation notation);

template <typename Number>
std::string_view get_bytes(const Number& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

}  // namespace tgfs::values
