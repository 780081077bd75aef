// The executable mappings of processes and their files, which a node server keeps between reads.
#pragma once

#include <array>
#include <atomic>

#include "provider/process/capture/mapped_file.h"

namespace tgfs::process {

struct CodeLayout {
  // Empty until a read needs it. Null if the mapping belongs to no ELF object.
  using FileSlot = std::optional<std::shared_ptr<const MappedFile>>;

  // The process's pages that are not private and writable. Loading or unloading code changes their count, and
  // growth of the heap does not.
  uint64_t fixed_page_count = 0;
  pid_t thread_id = 0;  // Through which the mappings and files were read.
  bool has_mapping_query = false;
  bool is_forked = false;         // After a vfork, the parent keeps the address space alive.
  TimePoint read_time;            // Precedes the reading of the mappings.
  std::vector<Mapping> mappings;  // Sorted. Immutable, as are the members above.
  std::atomic<bool> lacks_interpreter = false;

  std::mutex mutex;             // Guards the members below.
  std::vector<FileSlot> files;  // One for each mapping.
  uint64_t page_fault_count = 0;
  TimePoint page_fault_time;  // The process had that count by this time.
  // The descriptors of the GDB JIT interface: the exported ones, and the others. Empty until they are known.
  std::array<std::optional<std::vector<uint64_t>>, 2> jit_descriptors;
  std::vector<uint64_t> jit_entry_hints;  // See JitObjects.
};

}  // namespace tgfs::process
