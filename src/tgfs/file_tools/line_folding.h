// Prints a line that several members have only once.
#pragma once

#include <span>
#include <string>

#include "tgfs/file_tools/group_report.h"

namespace tgfs::tools {

// Returns the folded union of `sets`, none of which is empty.
Result<std::string> unite_sets(std::span<const std::string_view> sets);

// Returns lines of the form `MEMBERS: LINE`. For each member, the lines that name it are exactly the lines of
// its class, in their order.
Result<std::string> fold_lines(std::span<const ContentClass> classes);

}  // namespace tgfs::tools
