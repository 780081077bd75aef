#include "provider/process/capture/stack_copy.h"

#include <algorithm>
#include <cstring>

namespace tgfs::process {
namespace {

// The red zone below the stack pointer may hold saved registers.
constexpr uint64_t kRedZoneBytes = 128;
// Twice the usual `ulimit -s`. Pages that hold no frame's registers, such as those of a large array, mostly
// do not count.
constexpr size_t kMaxByteCount = size_t{16} << 20;

}  // namespace

void StackCopy::clear_ranges() {
  ranges_.clear();
  byte_count_ = sample_address_ = read_end_ = 0;
  has_missed_ = has_missed_red_zone_ = false;
}

bool StackCopy::reserve_bytes(size_t size) {
  if (status_) status_ = memory_.reserve(byte_count_ + size);
  return status_.has_value();
}

std::string_view StackCopy::find_bytes(uint64_t address) const {
  auto range = ranges_.upper_bound(address);
  if (range == ranges_.begin()) return {};
  --range;
  return std::string_view(range->second).substr(std::min(address - range->first, range->second.size()));
}

std::string StackCopy::read_range(uint64_t address, size_t size, PageAccess access) const {
  std::string bytes(size, '\0');
  bytes.resize(source_->read_bytes(address, std::as_writable_bytes(std::span(bytes)), access));
  return bytes;
}

void StackCopy::add_range(uint64_t address, size_t size, PageAccess access) {
  for (const uint64_t end = address + size; address < end; address += find_bytes(address).size()) {
    if (!find_bytes(address).empty()) continue;
    const auto next = ranges_.upper_bound(address);
    size = (next == ranges_.end() ? end : std::min(end, next->first)) - address;
    std::string bytes = reserve_bytes(size) ? read_range(address, size, access) : "";
    if (bytes.empty()) return;
    byte_count_ += bytes.size();
    ranges_.emplace(address, std::move(bytes));
  }
}

// The mapping above a thread's stack is often a file's, and a read of its pages would wait for the file
// system.
void StackCopy::add_resident_range(uint64_t address, size_t max_size) {
  add_range(address, source_->count_resident_bytes(address, max_size), PageAccess::kDirect);
}

void StackCopy::copy_stack(uint64_t stack_pointer, uint64_t expected_end) {
  std::vector<std::pair<uint64_t, size_t>> previous_ranges;
  for (const auto& [start, bytes] : ranges_) previous_ranges.emplace_back(start, bytes.size());
  clear_ranges();
  const uint64_t top = stack_pointer - kRedZoneBytes;
  if (expected_end - stack_pointer <= kRangeBytes) add_range(top, expected_end - top, PageAccess::kDirect);
  if (ranges_.empty()) add_resident_range(top);
  if (ranges_.empty()) add_resident_range(stack_pointer);
  for (const auto& [start, size] : previous_ranges) add_range(start, size);
}

void StackCopy::copy_sample(StackSample sample) {
  clear_ranges();
  sample_address_ = *sample.registers[unwind::kStackPointer];
  if (!reserve_bytes(sample.bytes.size())) return;
  byte_count_ = sample.bytes.size();
  if (!sample.bytes.empty()) ranges_.emplace(sample_address_, std::move(sample.bytes));
}

bool StackCopy::is_full() const { return byte_count_ >= kMaxByteCount; }

bool StackCopy::is_unchanged() const {
  return std::ranges::all_of(ranges_, [this](const auto& range) {
    return read_range(range.first, range.second.size()) == range.second;
  });
}

std::string_view StackCopy::serve_miss(uint64_t address, size_t size) {
  if (address < sample_address_ && sample_address_ - address <= kRedZoneBytes) {
    has_missed_red_zone_ = true;
    return {};
  }
  // The read brings in a page that is swapped out, with a timeout.
  if (is_frozen_ || !status_ || is_full() || source_->read_with_timeout(address, 1).empty()) return {};
  add_resident_range(address, miss_size_);
  if (find_bytes(address).empty()) add_range(address, size);
  has_missed_ = true;
  return find_bytes(address);
}

size_t StackCopy::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  size_t done = 0;
  while (done < buffer.size()) {
    auto bytes = find_bytes(address + done);
    if (bytes.empty()) bytes = serve_miss(address + done, buffer.size() - done);
    if (bytes.empty()) break;
    const size_t size = std::min(bytes.size(), buffer.size() - done);
    std::memcpy(&buffer[done], bytes.data(), size);
    done += size;
    read_end_ = std::max(read_end_, address + done);
  }
  return done;
}

}  // namespace tgfs::process
