// Source lines and inlined calls from DWARF.
#pragma once

#include <elfutils/libdw.h>

#include <cstdint>
#include <string>
#include <vector>

#include "provider/symbols/line_rows.h"

namespace tgfs::symbols {

// Returns ` at FILE:LINE` for the function of `unit` that contains `address`, and then `FUNCTION at
// FILE:LINE` for each call that is inlined there, outermost first. A frame without line information has no `
// at` part.
std::vector<std::string> format_source_frames(Dwarf_Die unit, const LineRows& rows, uint64_t address);

}  // namespace tgfs::symbols
