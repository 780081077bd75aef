// The lexical rules that parsing and folding share: the number in a name, and `%XX` escapes.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/error.h"
#include "base/common/parsing.h"

namespace tgfs {

// A longer sequence of digits is text, not a number.
inline constexpr size_t kMaxDigitCount = 18;
// Bounds the memory of NameSet::get_runs, in which only the last number of a name stays folded.
inline constexpr uint64_t kMaxExpandedRunCount = uint64_t{1} << 20;

inline constexpr auto kPowersOfTen = [] {
  std::array<uint64_t, kMaxDigitCount + 1> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent)
    powers[exponent] = powers[exponent - 1] * 10;
  return powers;
}();

// Returns the length of `value` in decimal, padded to `width`. `value` has at most kMaxDigitCount digits.
constexpr uint8_t count_digits(uint64_t value, uint8_t width) {
  while (value >= kPowersOfTen[width]) ++width;
  return width;
}

// Returns the least width that pads `value` to `digit_count` digits.
constexpr uint8_t get_width(uint64_t value, uint8_t digit_count) {
  return count_digits(value, 1) == digit_count ? 1 : digit_count;
}

// A name, split at its last number. A name without a number is all prefix.
struct NameParts {
  std::string_view prefix;
  std::string_view suffix;
  uint8_t digit_count = 0;
  uint64_t value = 0;
};

NameParts split_name(std::string_view name);

// Returns whether `split_name` splits `prefix + NUMBER + suffix` at NUMBER.
bool is_last_number(std::string_view prefix, std::string_view suffix);

// Appends `text` with `%XX` for each byte that has a meaning in a set, a selector or a JSON string, or is not
// printable ASCII. `/` is kept: it separates the parts of a member's name.
void append_escaped(std::string& output, std::string_view text);

// Decodes `%XX`. Returns EINVAL for a NUL byte. A `%` without two hexadecimal digits is literal, as in
// `quorum=99%`.
Result<std::string> decode_escapes(std::string_view text);

// Returns the start of `text` in quotes and in printable ASCII, for an error message.
std::string quote_excerpt(std::string_view text);

}  // namespace tgfs
