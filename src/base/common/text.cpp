#include "base/common/text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <utf8/unchecked.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <optional>

namespace tgfs {
namespace {

struct Character {
  std::string_view bytes;
  std::optional<uint32_t> code_point;  // Empty for one byte of invalid UTF-8.
};

Character decode_character(std::string_view text) {
  constexpr size_t kMaxSequenceBytes = 4;
  text = text.substr(0, kMaxSequenceBytes);
  const char* position = text.begin();
  if (utf8::find_invalid(position, text.end()) == position) return {text.substr(0, 1), std::nullopt};
  const uint32_t code_point = utf8::unchecked::next(position);
  return {{text.begin(), position}, code_point};
}

// Returns the length of the longest prefix that is printable ASCII other than `"` and `\`.
size_t measure_plain_prefix(std::string_view text) {
  using Block = int8_t __attribute__((vector_size(16)));
  static_assert(std::endian::native == std::endian::little);
  size_t size = 0;
  for (; size + sizeof(Block) <= text.size(); size += sizeof(Block)) {
    Block block;
    std::memcpy(&block, text.data() + size, sizeof block);
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>((block < ' ') | (block > '~') |
                                                                    (block == '"') | (block == '\\'));
    if (low != 0) return size + std::countr_zero(low) / 8;
    if (high != 0) return size + sizeof low + std::countr_zero(high) / 8;
  }
  for (const char byte : text.substr(size)) {
    if (byte < ' ' || byte > '~' || byte == '"' || byte == '\\') break;
    ++size;
  }
  return size;
}

// Splits `text` into plain runs, which no format escapes, and the characters between them.
template <typename PlainVisitor, typename CharacterVisitor>
void scan_text(std::string_view text, PlainVisitor visit_plain, CharacterVisitor visit_character) {
  while (true) {
    const size_t size = measure_plain_prefix(text);
    visit_plain(text.substr(0, size));
    text.remove_prefix(size);
    if (text.empty()) return;
    const Character character = text[0] == '\n' ? Character{"\n", '\n'} : decode_character(text);
    visit_character(character);
    text.remove_prefix(character.bytes.size());
  }
}

bool is_control_character(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
}

void append_json_character(std::string& output, const Character& character) {
  if (!character.code_point) {
    output += "\uFFFD";
  } else if (character.code_point == '\n') {
    (output += '\\') += 'n';
  } else if (character.code_point == '\t') {
    (output += '\\') += 't';
  } else if (is_control_character(*character.code_point)) {
    fmt::format_to(std::back_inserter(output), "\\u{:04x}", *character.code_point);
  } else {
    if (character.bytes[0] == '"' || character.bytes[0] == '\\') output += '\\';
    output += character.bytes;
  }
}

void append_terminal_character(std::string& output, const Character& character) {
  if (character.code_point && !is_control_character(*character.code_point)) {
    output += character.bytes;
    return;
  }
  for (const char byte : character.bytes) {
    constexpr std::string_view kDigits = "0123456789abcdef";
    output.append({'\\', 'x', kDigits[static_cast<uint8_t>(byte) >> 4], kDigits[byte & 0xf]});
  }
}

}  // namespace

bool is_valid_utf8(std::string_view text) {
  for (uint64_t word = 0; text.size() >= sizeof word; text.remove_prefix(sizeof word)) {
    std::memcpy(&word, text.data(), sizeof word);
    if ((word & 0x8080808080808080) != 0) break;  // Not all ASCII.
  }
  return utf8::is_valid(text.begin(), text.end());
}

void append_json_text(std::string& output, std::string_view text) {
  scan_text(
      text, [&](std::string_view plain) { output += plain; },
      [&](const Character& character) { append_json_character(output, character); });
}

std::string quote_json(std::string_view text) {
  std::string output = "\"";
  append_json_text(output, text);
  output += '"';
  return output;
}

void append_escaped_text(std::string& output, std::string_view text) {
  scan_text(
      text, [&](std::string_view plain) { output += plain; },
      [&](const Character& character) { append_terminal_character(output, character); });
}

std::string escape_json_controls(const std::string& document) {
  std::vector<std::pair<std::string, std::string>> escapes = {{"\x7f", "\\u007f"}};
  for (int code = 0x80; code < 0xa0; ++code)
    escapes.emplace_back(std::string{'\xc2', static_cast<char>(code)}, fmt::format("\\u{:04x}", code));
  return absl::StrReplaceAll(document, escapes);
}

std::string escape_control_characters(std::string_view text) {
  std::string output;
  append_escaped_text(output, text);
  return output;
}

}  // namespace tgfs
