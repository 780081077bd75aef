#include "vfs/namespace/merged_results.h"

#include <re2/re2.h>

#include <algorithm>

namespace tgfs {
namespace {

constexpr uint64_t kMaxRecordedBytes = 64 << 10;  // Of one result.
constexpr size_t kMaxLineCount = 8192;
constexpr size_t kMaxCheckedLineCount = 16;
constexpr std::string_view kIndentation = "  ";

// Whether `data` starts with the header of a group's result, or of its first class. See render_read_report.
bool has_result_header(std::string_view data) {
  static const RE2& header =
      *new RE2(R"((complete|partial): \d+ of \d+ members ok(, \d+ \w+)*\r?\n|)"
               R"(\d+ members?: \S+\r?\n  |)"
               R"re(\{\s+"operation": \d+,\s+"status": "(complete|partial)",\s+"member_count": )re");
  re2::StringPiece text(data.data(), data.size());
  return RE2::Consume(&text, header);
}

// Removes the first line from `text`, and returns it without its newline.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  return line;
}

}  // namespace

// Only the result adds this indentation to a member's lines, so a member's own content does not match.
void MergedResults::record_result(const ChunkedContent& content) {
  const std::string start = join_chunks(content.get_range(0, kMaxRecordedBytes).render_chunks());
  std::string_view text = start;
  // Other filters, such as `concat`, keep the members' lines as they are.
  bool is_class = false;
  while (!text.empty()) {
    const std::string_view remainder = text;
    const std::string_view line = take_line(text);
    if (!line.starts_with(kIndentation)) {
      is_class = line.find_first_of("0123456789") == 0 && has_result_header(remainder);
    } else if (is_class) {
      if (line_hashes_.size() == kMaxLineCount) older_line_hashes_ = std::exchange(line_hashes_, {});
      line_hashes_.insert(std::hash<std::string_view>()(line));
    }
  }
}

bool MergedResults::is_merged_text(std::string_view data) const {
  if (has_result_header(data)) return true;
  size_t line_count = 0;
  for (; !data.empty() && line_count < kMaxCheckedLineCount; ++line_count) {
    const size_t hash = std::hash<std::string_view>()(take_line(data));
    if (!line_hashes_.contains(hash) && !older_line_hashes_.contains(hash)) return false;
  }
  return line_count > 0;
}

}  // namespace tgfs
