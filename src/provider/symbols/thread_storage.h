// Where a thread has its thread-local variables.
#pragma once

#include <span>

#include "provider/unwind/loaded_file.h"

namespace tgfs::symbols {

struct ThreadStorage {
  unwind::Memory& memory;
  unwind::Memory& file_memory;  // For the tables of `files`.
  std::span<const unwind::LoadedFilePointer> files;
  std::string_view program_path;
  uint64_t thread_pointer = 0;

  // Returns the address of the thread's copy of the TLS segment of `file`. Returns nothing for a library if
  // the thread has no copy yet, or if glibc is older than 2.34 and so does not export its layouts.
  std::optional<uint64_t> find_block(const unwind::LoadedFile& file) const;
};

}  // namespace tgfs::symbols
