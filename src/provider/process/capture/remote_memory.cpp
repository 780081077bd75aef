#include "provider/process/capture/remote_memory.h"

#include <cstring>

namespace tgfs::process {

size_t RemoteMemory::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  return std::max<ssize_t>(0, pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(address)));
}

void StackWindow::load_at(uint64_t address) {
  // The red zone below the stack pointer may hold saved registers.
  constexpr uint64_t kRedZoneBytes = 128;
  start_ = address - kRedZoneBytes;
  size_ = source_.read_bytes(start_, bytes_);
  if (size_ > 0) return;
  start_ = address;
  size_ = source_.read_bytes(start_, bytes_);
}

bool StackWindow::contains_range(uint64_t address, size_t size) const {
  return size <= size_ && address - start_ <= size_ - size;
}

size_t StackWindow::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  if (!is_frozen_ && !contains_range(address, buffer.size())) load_at(address);
  if (!contains_range(address, buffer.size())) {
    has_missed_ = is_frozen_;
    return 0;
  }
  std::memcpy(buffer.data(), &bytes_[address - start_], buffer.size());
  return buffer.size();
}

}  // namespace tgfs::process
