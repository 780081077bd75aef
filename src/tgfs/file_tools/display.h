// Output that the tools share.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tgfs/command/command.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::tools {

// Returns the lines of `text`, each with its newline if it has one.
std::vector<std::string_view> split_lines(std::string_view text);

// Appends `line` and one newline. Control characters other than tabs are escaped.
void append_line(std::string& output, std::string_view line);

// Returns `members`, visibly shortened if it is long and standard output is a terminal.
std::string abbreviate_members(std::string_view members);

// Prints to standard error. Each line starts with `file`, unless that is empty.
void print_problems(std::span<const Problem> problems, std::string_view file = {});

// Prints the problems of `report`, and returns the exit status that they imply.
ExitStatus conclude_report(const GroupReport& report);

}  // namespace tgfs::tools
