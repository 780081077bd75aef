// The names of functions (Topic::kFunctionName).
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

// Takes the symbols from `.symtab` of the file or its debug file, else from `.gnu_debugdata` and `.dynsym`,
// else from the process's memory. Returns no table rather than one below `min_quality`.
LoadedTable load_name_table(DebugFileSearch& search, AnswerQuality min_quality);

// Returns the demangled name, without control characters, of the function of `frame`, which has a file. It is
// empty if the function has no symbol, or the answer is missing.
Bytes find_function_name(QueryContext& queries, const unwind::Frame& frame);

}  // namespace tgfs::symbols
