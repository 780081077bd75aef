// Differences between two texts.
#pragma once

#include <string>
#include <string_view>

namespace tgfs::tools {

// Returns the hunks of a unified diff, without the two header lines. Control characters are escaped.
std::string format_hunks(std::string_view old_text, std::string_view new_text, size_t context_line_count);

}  // namespace tgfs::tools
