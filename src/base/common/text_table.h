// Tables of text with left-aligned columns.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tgfs {

// One or more rows of equal length.
using TextTable = std::vector<std::vector<std::string>>;

// Returns one line for each row, starting with `indent`. Control characters in cells are escaped.
std::string format_table(TextTable table, std::string_view indent = "");

}  // namespace tgfs
