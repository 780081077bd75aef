// The content of `communication`.
#pragma once

#include "provider/process/evidence/descriptor_waits.h"
#include "provider/process/variables.h"

namespace tgfs::process {

// May block, and sets a continuation.
Result<Bytes> read_communication(const VariableRead& read, const EvidenceSources& sources,
                                 QueryContext& queries);

}  // namespace tgfs::process
