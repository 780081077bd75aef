// Members' values as exact decimal numbers, so that no result depends on the order of merges.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/codec.h"
#include "base/common/error.h"

namespace tgfs {

using Int128 = __int128;

// The value mantissa * 10^exponent.
struct Number {
  static constexpr int32_t kMaxExponent = 400;  // Beyond the range of a double.

  Int128 mantissa = 0;
  int32_t exponent = 0;

  // Returns floor(value / 10^unit_exponent), or nothing if that overflows.
  std::optional<Int128> count_units(int32_t unit_exponent) const;

  std::weak_ordering operator<=>(const Number& other) const;
  bool operator==(const Number& other) const { return std::is_eq(*this <=> other); }

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

// Parses the first word of `text`: a decimal number of at most 38 digits with an optional fraction and
// exponent, or a hexadecimal integer after `0x`. The error does not quote `text`, so that members share it.
Result<Number> parse_number(std::string_view text);

// Returns the exact value in JSON syntax. Equal values give equal text, and an integer has only digits.
std::string format_number(const Number& number);
// As format_number, for the value `digits` * 10^exponent. `digits` may start with a minus sign.
std::string format_decimal(std::string digits, int32_t exponent);

// Rounds toward negative infinity. `divisor` is positive.
Int128 divide_floor(Int128 dividend, Int128 divisor);

}  // namespace tgfs
