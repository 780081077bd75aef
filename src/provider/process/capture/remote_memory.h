// The memory of another process.
#pragma once

#include <vector>

#include "base/common/file_descriptor.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// Reads /proc/PID/mem.
class RemoteMemory : public unwind::Memory {
 public:
  explicit RemoteMemory(FileDescriptor file) : file_(std::move(file)) {}
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;

 private:
  FileDescriptor file_;
};

// A copy of a part of a thread's stack. A read outside the copy moves the window, unless the window is
// frozen.
class StackWindow : public unwind::Memory {
 public:
  explicit StackWindow(unwind::Memory& source) : source_(source) {}

  void load_at(uint64_t address);
  // A frozen window stays valid after the thread has resumed: a read outside it fails.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Whether a read has failed because the window was frozen.
  bool has_missed() const { return has_missed_; }

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;

 private:
  bool contains_range(uint64_t address, size_t size) const;

  unwind::Memory& source_;
  std::vector<std::byte> bytes_ = std::vector<std::byte>(size_t{32} << 10);
  uint64_t start_ = 0;
  size_t size_ = 0;
  bool is_frozen_ = false;
  bool has_missed_ = false;
};

}  // namespace tgfs::process
