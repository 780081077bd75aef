// The contents of `affinity`, `descriptors`, `environment`, `limits` and `memory`. Each has `NAME: VALUE`
// lines without addresses, inode numbers or thread IDs, so that equal processes merge.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

Result<std::string> read_affinity(const Process& process);
Result<std::string> read_descriptors(const Process& process);
// As it was at the last execve, sorted by name.
Result<std::string> read_environment(const Process& process);
Result<std::string> read_limits(const Process& process);
Result<std::string> read_memory_usage(const Process& process);

}  // namespace tgfs::process
