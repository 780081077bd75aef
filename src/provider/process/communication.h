// The content of `communication`.
#pragma once

#include "provider/process/variables.h"

namespace tgfs::process {

// May block, and sets a continuation.
Result<Bytes> read_communication(const VariableRead& read, QueryContext& queries);

}  // namespace tgfs::process
