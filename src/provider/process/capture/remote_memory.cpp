#include "provider/process/capture/remote_memory.h"

#include <algorithm>

namespace tgfs::process {

size_t RemoteMemory::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  return std::max<ssize_t>(0, pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(address)));
}

bool RemoteMemory::is_released() const {
  char byte = 0;
  return pread(file_.get(), &byte, 1, 0) == 0;  // An unmapped address gives EIO.
}

}  // namespace tgfs::process
