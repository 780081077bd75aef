// The call frame information that a process's memory lacks (Topic::kFrameRules).
#pragma once

#include "provider/symbols/file_table.h"

namespace tgfs::symbols {

// Reads `.debug_frame`, and `.eh_frame` if the file has no search table for it.
LoadedTable load_rule_table(DebugFileSearch& search);

// As FileRuleSource::find_rules.
Result<std::optional<unwind::FrameRules>> find_frame_rules(QueryContext& queries,
                                                           const unwind::LoadedFilePointer& file,
                                                           uint64_t address);

}  // namespace tgfs::symbols
