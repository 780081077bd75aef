// The search for separate debug files on local disks.
#pragma once

#include <filesystem>

#include "provider/symbols/elf_file.h"

namespace tgfs::unwind {

// Returns the debug file of `file`, which is installed at `path`, or null. Searches gdb's default locations,
// by build ID and by `.gnu_debuglink`.
std::unique_ptr<ElfFile> find_debug_file(const ElfFile& file, const std::filesystem::path& path);

}  // namespace tgfs::unwind
