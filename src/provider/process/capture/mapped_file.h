// An ELF object in a process, and access to its file.
#pragma once

#include <sys/stat.h>

#include "provider/process/capture/memory_map.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::process {

// An O_PATH descriptor, because opening a mapped device could have side effects.
using InodePointer = std::shared_ptr<const FileDescriptor>;

using unwind::FileAttributes;
using unwind::read_file_attributes;

// The thread's ID may be reused after its exit, so every access compares what it finds with the headers.
struct MappedFile : unwind::LoadedFile {
  Result<FileDescriptor> open_file() const override;
  std::unique_ptr<unwind::Memory> open_memory() const override;
  void load_version() const override;
  std::string get_root_path() const override { return fmt::format("/proc/{}/root", thread_id); }
  // Returns null if no path leads to the mapped inode. May block.
  InodePointer find_inode() const;

  pid_t thread_id = 0;  // Of a thread of the process.
  Mapping mapping;      // Any mapping of the file.
  // Memory at `fingerprint_address` has these bytes as long as the file is loaded.
  uint64_t fingerprint_address = 0;
  std::string fingerprint;
  std::optional<FileAttributes> attributes;  // Of a file without a build ID, when it was identified.
};

// Returns the path of a mapping without ` (deleted)`.
std::string get_file_path(const Mapping& mapping);

}  // namespace tgfs::process
