// Which memory of a process its core file has.
#pragma once

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {

struct CoreSegment {
  Range addresses;
  uint32_t permissions = 0;  // PF_R, PF_W and PF_X.
  bool has_content = true;   // Otherwise it holds zeros, which take no space.
};

struct CoreMemory {
  std::vector<CoreSegment> segments;   // In ascending order.
  std::vector<Mapping> file_mappings;  // A debugger reads what `segments` lack from these files.
};

// Selects what the process has written, its shared memory, its shared mappings of files that it can write,
// and the headers of its other files, but no device memory and nothing with MADV_DONTDUMP. Omits untouched
// pages.
Result<CoreMemory> select_core_memory(const Process& process, const RemoteMemory& memory, TimePoint deadline);

}  // namespace tgfs::process
