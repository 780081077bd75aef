// The names of functions (Topic::kFunctionName).
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

// Takes the symbols from `.symtab` of the file or its debug file, else from `.gnu_debugdata` and `.dynsym`,
// else from the process's memory. Returns no table rather than one below `min_quality`.
LoadedTable load_name_table(DebugFileSearch& search, AnswerQuality min_quality);

// Returns the label, without control characters, of the function of `frame`, which has a file: its demangled
// name, or else `[FILE+0xOFFSET]` and its ID. `has_id` adds the ID to a name that needs one. It is empty if
// the answer is missing.
Bytes find_function_label(QueryContext& queries, const unwind::Frame& frame, bool has_id = false);

}  // namespace tgfs::symbols
