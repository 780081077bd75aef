// Parsing of numbers and prefixes. Debian's Abseil does not take std::string_view.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace tgfs {

constexpr bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Removes `prefix` from `text`. Returns false if `text` does not start with it.
constexpr bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Returns nothing unless all of `text` is a number without a sign that fits `Value`. An integer type takes an
// optional `base`.
template <typename Value>
std::optional<Value> parse_unsigned(std::string_view text, auto... base) {
  Value value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base...);
  if (error != std::errc() || end != text.end() || text.starts_with('-')) return std::nullopt;
  return value;
}

// Parses the digits at the start of `text`, after `0x` in base 16. Returns 0 if there are none.
inline uint64_t parse_leading_number(std::string_view text, int base = 10) {
  if (base == 16) consume_prefix(text, "0x");
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, base);
  return value;
}

}  // namespace tgfs
