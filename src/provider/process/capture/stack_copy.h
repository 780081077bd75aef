// A copy of a thread's stack, which stays valid after the thread has resumed.
#pragma once

#include <map>

#include "provider/process/capture/code_memory.h"

namespace tgfs::process {

// A read outside the copy is a miss. It is served from the live process, so that one unwinding finds the
// pages that the next copy must include.
class StackCopy : public unwind::Memory {
 public:
  explicit StackCopy(CodeMemory& source) : source_(&source) {}

  // Copies the top of the stack, and again every range that it held before. The thread must not run
  // meanwhile.
  void copy_stack(uint64_t stack_pointer);
  // Whether the process's memory still equals the copy.
  bool is_unchanged() const;
  bool is_empty() const { return ranges_.empty(); }

  bool has_missed() const { return has_missed_; }
  // Makes a miss fail.
  void freeze() { is_frozen_ = true; }

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;

 private:
  // Returns the bytes from `address` to the end of its range.
  std::span<const std::byte> find_bytes(uint64_t address) const;
  std::vector<std::byte> read_range(uint64_t address, size_t size) const;
  // Adds resident pages from `address` on, up to the next range.
  void add_resident_range(uint64_t address);
  void add_range(uint64_t address, size_t size);

  CodeMemory* source_;
  std::map<uint64_t, std::vector<std::byte>> ranges_;  // By start. Disjoint, and none is empty.
  size_t byte_count_ = 0;
  bool has_missed_ = false;
  bool is_frozen_ = false;
};

}  // namespace tgfs::process
