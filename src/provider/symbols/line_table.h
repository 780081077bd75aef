// Source lines and inlined calls (Topic::kSourceLines).
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

LoadedTable load_line_table(DebugFileSearch& search);

// Returns the results of format_source_frames for `frame`, which has a file, without control characters and
// joined by newlines. The text is empty without debug information, or if the answer is missing.
Bytes find_source_frames(QueryContext& queries, const unwind::Frame& frame);

}  // namespace tgfs::symbols
