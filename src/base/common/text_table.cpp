#include "base/common/text_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/common/text.h"

namespace tgfs {

std::string format_table(TextTable table, std::string_view indent) {
  constexpr size_t kColumnGap = 2;
  std::vector<size_t> widths(table.front().size());
  for (auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      if (column + 1 < row.size()) widths[column] = std::max(widths[column], row[column].size() + kColumnGap);
    }
  }
  std::string text;
  for (const auto& row : table) {
    text += indent;
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}", row[column], widths[column]);
    }
    text += '\n';
  }
  return text;
}

}  // namespace tgfs
