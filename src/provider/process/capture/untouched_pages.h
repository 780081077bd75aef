// Reads the pages that a process's page table lacks, without allocating memory for the process.
//
// A read through the process would allocate page tables for private memory, and the page itself in a file
// that has no other storage than memory. That can fill /dev/shm, after which the process's next store gets
// SIGBUS.
#pragma once

#include "provider/process/capture/memory_map.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Serves one read, because it keeps the last mapping.
class UntouchedPages {
 public:
  // Returns the number of bytes that it has read through the process.
  using DirectReader = absl::FunctionRef<size_t(uint64_t address, std::span<std::byte> buffer)>;

  UntouchedPages(ProcessPointer process, pid_t thread_id)
      : process_(std::move(process)), thread_id_(thread_id) {}

  // Returns the number of bytes before the first unreadable one. Shared memory without a name or an open
  // descriptor is unreadable: another process may have written it, so zeros would be a guess.
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer, DirectReader read_directly);

 private:
  enum class Source : uint8_t { kProcess, kZeros, kFile };

  bool select_mapping(uint64_t address);
  bool is_memory_file() const;
  // Returns an O_PATH descriptor, or none.
  FileDescriptor find_file() const;

  const ProcessPointer process_;
  const pid_t thread_id_;
  Mapping mapping_;
  Source source_ = Source::kProcess;
  FileDescriptor file_;  // For kFile, unless it cannot be opened.
};

}  // namespace tgfs::process
