// Identification of the ELF object that a mapping belongs to, and access to its file.
#pragma once

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/module_cache.h"

namespace tgfs::process {

// Returns the object whose header is at the start of `header_mapping`, or null. `thread_id` is a live thread
// of the process that has `memory`.
unwind::LoadedFilePointer load_mapped_file(pid_t thread_id, const Mapping& header_mapping,
                                           unwind::Memory& memory, ModuleCache& modules);

}  // namespace tgfs::process
