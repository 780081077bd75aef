#include "provider/process/capture/stack_copy.h"

#include <algorithm>
#include <cstring>

namespace tgfs::process {
namespace {

// The red zone below the stack pointer may hold saved registers.
constexpr uint64_t kRedZoneBytes = 128;
constexpr size_t kRangeBytes = size_t{64} << 10;
// Twice the usual `ulimit -s`. Pages that hold no frame's registers, such as those of a large array, mostly
// do not count.
constexpr size_t kMaxByteCount = size_t{16} << 20;

}  // namespace

std::span<const std::byte> StackCopy::find_bytes(uint64_t address) const {
  auto range = ranges_.upper_bound(address);
  if (range == ranges_.begin()) return {};
  --range;
  return std::span(range->second).subspan(std::min(address - range->first, range->second.size()));
}

std::vector<std::byte> StackCopy::read_range(uint64_t address, size_t size) const {
  std::vector<std::byte> bytes(size);
  bytes.resize(source_->get_direct_memory().read_bytes(address, bytes));
  return bytes;
}

void StackCopy::add_range(uint64_t address, size_t size) {
  if (const auto next = ranges_.upper_bound(address); next != ranges_.end())
    size = std::min(size, next->first - address);
  if (size == 0) return;
  std::vector<std::byte> bytes = read_range(address, size);
  byte_count_ += bytes.size();
  if (!bytes.empty()) ranges_.emplace(address, std::move(bytes));
}

// The mapping above a thread's stack is often a file's, and a read of its pages would wait for the file
// system.
void StackCopy::add_resident_range(uint64_t address) {
  add_range(address, source_->count_resident_bytes(address, kRangeBytes));
}

void StackCopy::copy_stack(uint64_t stack_pointer) {
  const auto previous_ranges = std::exchange(ranges_, {});
  byte_count_ = 0;
  has_missed_ = false;
  add_resident_range(stack_pointer - kRedZoneBytes);
  if (ranges_.empty()) add_resident_range(stack_pointer);
  for (const auto& [start, bytes] : previous_ranges) {
    const size_t offset = std::min(find_bytes(start).size(), bytes.size());
    add_range(start + offset, bytes.size() - offset);
    // The top of the stack may lie inside this range.
    const uint64_t top_end = stack_pointer + find_bytes(stack_pointer).size();
    if (start < top_end && top_end < start + bytes.size() && find_bytes(top_end).empty())
      add_range(top_end, start + bytes.size() - top_end);
  }
}

bool StackCopy::is_unchanged() const {
  return std::ranges::all_of(ranges_, [this](const auto& range) {
    return read_range(range.first, range.second.size()) == range.second;
  });
}

size_t StackCopy::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  size_t done = 0;
  while (done < buffer.size()) {
    const uint64_t position = address + done;
    if (find_bytes(position).empty() && !is_frozen_ && byte_count_ < kMaxByteCount) {
      // Brings in a page that is swapped out, with a timeout.
      if (source_->read_uncached(position, 1).empty()) break;
      add_resident_range(position);
      if (find_bytes(position).empty()) add_range(position, buffer.size() - done);
      has_missed_ = true;
    }
    const auto bytes = find_bytes(position);
    if (bytes.empty()) break;
    const size_t size = std::min(bytes.size(), buffer.size() - done);
    std::memcpy(&buffer[done], bytes.data(), size);
    done += size;
  }
  return done;
}

}  // namespace tgfs::process
