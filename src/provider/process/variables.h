// The contents of `variables` and of `globals/NAME`.
#pragma once

#include "provider/process/native_variables.h"

namespace tgfs::process {

// Returns a line `FUNCTION.NAME: VALUE` for each argument and local variable of the main thread's frames.
// A Python process first has a line `NAME: VALUE` for each global of the main script, and its Python frames.
Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries);

// Returns the value on one line, or ENOENT. A Python global hides a native one.
Result<Bytes> read_global_variable(const VariableRead& read, const std::string& name, QueryContext& queries);

}  // namespace tgfs::process
