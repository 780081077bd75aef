// The memory of another process.
#pragma once

#include "base/common/file_descriptor.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// Reads /proc/PID/mem.
class RemoteMemory : public unwind::Memory {
 public:
  explicit RemoteMemory(FileDescriptor file) : file_(std::move(file)) {}
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  // Whether the memory no longer exists, because the process has exited or called execve.
  bool is_released() const;
  FileDescriptor take_file() { return std::move(file_); }

 private:
  FileDescriptor file_;
};

}  // namespace tgfs::process
