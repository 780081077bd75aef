#include "tgfs/file_tools/display.h"

#include <unistd.h>

#include "base/common/text.h"
#include "base/sets/abbreviation.h"

namespace tgfs::tools {

std::vector<std::string_view> split_lines(std::string_view text) {
  std::vector<std::string_view> lines;
  while (!text.empty()) {
    lines.push_back(text.substr(0, std::min(text.find('\n'), text.size()) + 1));
    text.remove_prefix(lines.back().size());
  }
  return lines;
}

void append_line(std::string& output, std::string_view line) {
  if (line.ends_with('\n')) line.remove_suffix(1);
  for (size_t tab = line.find('\t'); tab != std::string_view::npos; tab = line.find('\t')) {
    append_escaped_text(output, line.substr(0, tab));
    output += '\t';
    line.remove_prefix(tab + 1);
  }
  append_escaped_text(output, line);
  output += '\n';
}

std::string abbreviate_members(std::string_view members) {
  static const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  return is_terminal ? abbreviate_set(members) : std::string(members);
}

void print_problems(std::span<const Problem> problems, std::string_view file) {
  for (const Problem& problem : problems) {
    print_diagnostic(fmt::format("{}{}{}: {} ({})", file, file.empty() ? "" : ": ", problem.members,
                                 escape_control_characters(problem.message), problem.error_name));
  }
}

ExitStatus conclude_report(const GroupReport& report) {
  print_problems(report.problems);
  return get_exit_status(report.problems.empty());
}

}  // namespace tgfs::tools
