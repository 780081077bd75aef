// Output that the tools share.
#pragma once

#include <unistd.h>

#include <cstdio>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/group_report.h"

namespace tgfs::tools {

// Returns the lines of `text`, each with its newline if it has one.
std::vector<std::string_view> split_lines(std::string_view text);

// Appends `line` and one newline. Control characters other than tabs are escaped.
void append_line(std::string& output, std::string_view line);

// Returns `members`, visibly shortened if it is long and standard output is a terminal.
std::string abbreviate_members(std::string_view members);

// Prints to standard error.
void print_problems(std::span<const Problem> problems);

// A status line on standard error, if that is a terminal.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { show_text(""); }

  void show_text(std::string_view text) const {
    if (is_terminal_) std::fputs(fmt::format("\r{}\x1b[K", text).c_str(), stderr);
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

}  // namespace tgfs::tools
