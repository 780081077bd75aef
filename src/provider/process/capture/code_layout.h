// What a node server keeps about the code of a process between reads.
#pragma once

#include "provider/process/capture/mapped_file.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/python/discovery.h"
#include "provider/symbols/jit_objects.h"

namespace tgfs::process {

// The first check that succeeded after the process had been seen with `fault_count` page faults.
struct CodeCheck {
  uint64_t fault_count = 0;
  TimePoint end_time;
};

struct CodeLayout {
  struct Slot {
    // Empty until a read needs it. Null if the mapping belongs to no ELF object.
    std::optional<std::shared_ptr<const MappedFile>> file;
    CodeCheck check;
    uint64_t loader_digest = 0;  // Of the dynamic loader's data before the last check of the file's version.
  };
  // What searches of the files have found. Each optional is empty before its search.
  struct Runtimes {
    std::optional<std::shared_ptr<const python::Installation>> python;  // Null if there is none.
    // The descriptors of the GDB JIT interface: the exported ones, and the others.
    std::array<std::optional<std::vector<uint64_t>>, 2> jit_descriptors;
  };

  RemoteMemory memory;
  std::shared_ptr<const FileDescriptor> maps_file;
  std::shared_ptr<symbols::JitHints> jit_hints = std::make_shared<symbols::JitHints>();
  bool has_mapping_query = false;
  bool is_forked = false;     // After a vfork, the parent keeps the address space alive.
  uint64_t fork_family = 0;   // The address of the environment, which a fork keeps and an execve randomizes.
  bool is_inherited = false;  // `mappings` are those of another process of the family.
  CodeCheck check;            // The reading of `mappings`.
  std::vector<Mapping> mappings;  // The executable ones, sorted. Immutable, as are the members above.

  std::mutex mutex;         // Guards the members below.
  std::vector<Slot> slots;  // One for each mapping.
  Runtimes runtimes;
  std::optional<unwind::LoaderSegment> loader_segment;
};

}  // namespace tgfs::process
