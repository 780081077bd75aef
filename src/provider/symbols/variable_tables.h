// The variables of native code (Topic::kFrameVariables and Topic::kGlobalVariable).
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/symbols/variable.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

inline constexpr size_t kMaxFrameVariableCount = 1024;

LoadedTable load_frame_variable_table(DebugFileSearch& search);
LoadedTable load_global_variable_table(DebugFileSearch& search);

// Returns the arguments and locals that are in scope in `frame`, which has a file, and in its inlined calls,
// as `FUNCTION.NAME`, outermost first. Returns nothing if the answer is missing.
std::optional<std::vector<Variable>> find_frame_variables(QueryContext& queries, const unwind::Frame& frame);

// Returns the part at `path` of one of those variables, or two if a member is ambiguous.
std::optional<std::vector<Variable>> find_variable_parts(QueryContext& queries, const unwind::Frame& frame,
                                                         size_t variable_index, const VariablePath& path);

// Returns the call that `frame` is in. It has no callee if the answer is missing.
CallSite find_call_site(QueryContext& queries, const unwind::Frame& frame);

// Returns the definitions in `file` of `path`: a variable's name after those of its namespaces, classes or
// module, and then of its parts. Returns nothing if the answer is missing.
std::optional<std::vector<GlobalVariable>> find_global_variables(QueryContext& queries,
                                                                 const unwind::LoadedFilePointer& file,
                                                                 const VariablePath& path);

}  // namespace tgfs::symbols
