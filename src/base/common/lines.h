// Lines, delimited fields and `NAME: value` fields of text.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/common/error.h"

namespace tgfs {

// Removes the first line from `text`, and returns it without its newline.
std::string_view take_line(std::string_view& text);
// Removes the first field and its separator from `text`, and returns the field.
std::string_view take_field(std::string_view& text, char separator);

// Splits `text` at each `separator`, and drops an empty last field.
std::vector<std::string_view> split_fields(std::string_view text, char separator);

// Calls `visit`, which returns a Status, for each field of `text`, empty ones included. Stops at an error.
template <typename Visitor>
Status for_each_field(std::string_view text, char separator, Visitor&& visit) {
  while (true) {
    const size_t end = text.find(separator);
    Status status = visit(text.substr(0, end));
    if (!status || end == std::string_view::npos) return status;
    text.remove_prefix(end + 1);
  }
}

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Returns `text` without a leading UTF-8 byte order mark and without surrounding ASCII whitespace.
std::string_view trim_text(std::string_view text);

// Returns the trimmed value of the first line `NAME: value`. Whitespace may surround the name.
std::optional<std::string_view> find_field(std::string_view content, std::string_view name);

}  // namespace tgfs
