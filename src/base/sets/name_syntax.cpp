#include "base/sets/name_syntax.h"

#include <algorithm>
#include <charconv>

namespace tgfs {
namespace {

constexpr bool is_printable(char character) { return character >= ' ' && character <= '~'; }

constexpr auto kNeedsEscape = [] {
  std::array<bool, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) table[byte] = !is_printable(static_cast<char>(byte));
  for (const char character : std::string_view(" \"%,:@[\\]")) table[static_cast<uint8_t>(character)] = true;
  return table;
}();

void append_character(std::string& output, char character, bool needs_escape) {
  if (needs_escape) {
    output += fmt::format("%{:02X}", static_cast<uint8_t>(character));
  } else {
    output += character;
  }
}

}  // namespace

NameParts split_name(std::string_view name) {
  size_t end = name.size();
  while (end > 0 && !is_digit(name[end - 1])) --end;
  size_t begin = end;
  while (begin > 0 && is_digit(name[begin - 1])) --begin;
  if (begin == end || end - begin > kMaxDigitCount) return {.prefix = name};
  uint64_t value = 0;
  std::from_chars(name.data() + begin, name.data() + end, value);
  return {name.substr(0, begin), name.substr(end), static_cast<uint8_t>(end - begin), value};
}

bool is_last_number(std::string_view prefix, std::string_view suffix) {
  return (prefix.empty() || !is_digit(prefix.back())) && std::ranges::none_of(suffix, is_digit);
}

void append_escaped(std::string& output, std::string_view text) {
  for (const char character : text) {
    append_character(output, character, kNeedsEscape[static_cast<uint8_t>(character)]);
  }
}

Result<std::string> decode_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const char* digits = text.data() + index + 1;
    uint8_t byte = 0;
    if (text[index] != '%' || index + 2 >= text.size() ||
        std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) {
      decoded += text[index];
      continue;
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  if (decoded.find('\0') != std::string::npos)
    return make_error(EINVAL, "{} has a NUL byte", quote_excerpt(text));
  return decoded;
}

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 80;
  std::string excerpt = "'";
  for (const char character : text.substr(0, kMaxExcerptBytes)) {
    append_character(excerpt, character, !is_printable(character));
  }
  return excerpt + (text.size() > kMaxExcerptBytes ? "...'" : "'");
}

}  // namespace tgfs
