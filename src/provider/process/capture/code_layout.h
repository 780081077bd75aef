// The executable mappings of processes and their files, which a node server keeps between reads.
#pragma once

#include "provider/process/capture/code_memory.h"
#include "provider/process/capture/mapped_file.h"

namespace tgfs::process {

struct CodeLayout {
  // Empty until a read needs it. Null if the mapping belongs to no ELF object.
  using FileSlot = std::optional<std::shared_ptr<const MappedFile>>;

  // The process's pages that are not private and writable. Loading or unloading code changes their count, and
  // growth of the heap does not.
  uint64_t fixed_page_count = 0;
  // Of the process, before the mappings were read. Newly mapped code must fault before it runs.
  std::optional<uint64_t> page_fault_count;
  std::vector<Mapping> mappings;  // Sorted. Immutable, as are the counts.

  std::mutex mutex;
  std::vector<FileSlot> files;  // One for each mapping. Guarded by `mutex`.
};

// Thread-safe.
struct CodeCache {
  // By process key and thread ID. A process with 100 libraries takes about 20 KB.
  LruCache<std::pair<uint64_t, pid_t>, CodeLayout> layouts{1024};
  CodeFileTable files;
  PageReads page_reads{{.burst_thread_count = 16, .max_thread_count = 512}};
};

}  // namespace tgfs::process
