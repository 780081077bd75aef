// Lines and `NAME: value` fields of text.
#pragma once

#include <optional>
#include <string_view>

namespace tgfs {

// Removes the first line from `text`, and returns it without its newline.
std::string_view take_line(std::string_view& text);

// Returns `text` without a leading UTF-8 byte order mark and without surrounding ASCII whitespace.
std::string_view trim_text(std::string_view text);

// Returns the trimmed value of the first line `NAME: value`. Whitespace may surround the name.
std::optional<std::string_view> find_field(std::string_view content, std::string_view name);

}  // namespace tgfs
