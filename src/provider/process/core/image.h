// The content of a process's core file, of which only the headers and the tops of the stacks are held.
#pragma once

#include "base/common/memory_budget.h"
#include "provider/process/capture/address_space.h"
#include "provider/process/core/segments.h"

namespace tgfs::process {

class CoreImage {
 public:
  // Takes a snapshot of each thread, and lists the process's memory.
  static Result<std::unique_ptr<CoreImage>> capture(AddressSpace& address_space, TimePoint deadline);
  CoreImage(ProcessPointer process, RemoteMemory memory)
      : process_(std::move(process)), memory_(std::move(memory)) {}

  uint64_t get_size() const { return offsets_.back(); }
  // The range is within the size. Memory that the process has unmapped since the capture reads as zeros.
  Status read_bytes(uint64_t offset, std::span<std::byte> buffer) const;

 private:
  Result<std::string> capture_threads(AddressSpace& address_space, TimePoint deadline);
  void build_header(std::string_view notes, const std::vector<CoreSegment>& segments);
  void read_memory(uint64_t address, std::span<std::byte> buffer) const;

  ProcessPointer process_;
  RemoteMemory memory_;
  MemoryReservation reservation_{get_process_budget()};
  std::string header_;               // With the program headers and the notes.
  std::vector<uint64_t> addresses_;  // Of each segment with content.
  std::vector<uint64_t> offsets_;    // Of those segments in the file, and then its size.
  std::map<uint64_t, std::string>
      stacks_;  // By address. They match the registers, also after the threads run on.
};

}  // namespace tgfs::process
