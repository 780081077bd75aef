// The address of a file's kJitDescriptorName if it is not exported (Topic::kJitDescriptor).
#pragma once

#include "provider/symbols/file_table.h"

namespace tgfs::symbols {

LoadedTable load_jit_descriptor_table(DebugFileSearch& search);

// Returns the link-time address, 0 if `file` has no such symbol, or EAGAIN if the answer is missing.
Result<uint64_t> find_jit_descriptor(QueryContext& queries, const unwind::LoadedFilePointer& file);

}  // namespace tgfs::symbols
