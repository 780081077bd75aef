#include "base/common/lines.h"

#include <algorithm>

#include "base/common/parsing.h"

namespace tgfs {
namespace {

bool is_whitespace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }

}  // namespace

std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

std::string_view take_line(std::string_view& text) { return take_field(text, '\n'); }

std::vector<std::string_view> split_fields(std::string_view text, char separator) {
  std::vector<std::string_view> fields;
  while (!text.empty()) fields.push_back(take_field(text, separator));
  return fields;
}

std::string_view trim_text(std::string_view text) {
  consume_prefix(text, kByteOrderMark);
  while (!text.empty() && is_whitespace(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_whitespace(text.back())) text.remove_suffix(1);
  return text;
}

std::optional<std::string_view> find_field(std::string_view content, std::string_view name) {
  for (size_t position = 0; (position = content.find(name)) != std::string_view::npos && !content.empty();) {
    std::string_view before = content.substr(0, position);
    before.remove_prefix(before.rfind('\n') + 1);
    content.remove_prefix(position + name.size());
    const std::string_view after = trim_text(take_line(content));
    if (after.starts_with(':') && trim_text(before).empty()) return trim_text(after.substr(1));
  }
  return std::nullopt;
}

}  // namespace tgfs
