#include "tgfsd/compact_heap.h"

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

namespace tgfs {
namespace {

// Sizes are in units of the alignment. Each of the first eight has its own class, and then each doubling has
// four classes.
constexpr uint32_t find_size_class(uint32_t unit_count) {
  const uint32_t shift = std::max<uint32_t>(std::bit_width(unit_count - 1), 3) - 3;
  return 4 * shift + ((unit_count - 1) >> shift);
}

constexpr uint32_t count_units(uint32_t size_class) {
  const uint32_t shift = std::max(size_class / 4, 1U) - 1;
  return (size_class - 4 * shift + 1) << shift;
}

}  // namespace

void CompactHeap::reserve_storage(uint32_t byte_count) {
  capacity_ = byte_count;
  std::fill_n(storage_.begin(), byte_count, std::byte{0});  // Spares the first read the page faults.
}

void* CompactHeap::allocate(size_t size) {
  static_assert(find_size_class(kMaxAllocationBytes / kAlignment + 1) < kSizeClassCount);
  if (size > kMaxAllocationBytes) return nullptr;
  const uint32_t size_class = find_size_class((size + sizeof(Header) + kAlignment - 1) / kAlignment);
  uint32_t& offset = free_offsets_[size_class];
  if (offset == 0 && foreign_free_offset_.load(std::memory_order_relaxed) != 0) collect_foreign_blocks();
  if (offset == 0) return append_block(size_class);
  return &storage_[std::exchange(offset, get_header(offset).next_free_offset)];
}

void CompactHeap::deallocate(void* pointer) {
  const uint32_t offset = get_offset(pointer);
  Header& header = get_header(offset);
  header.next_free_offset = std::exchange(free_offsets_[header.size_class], offset);
}

// The owner takes only the whole list, so there is no ABA problem.
void CompactHeap::deallocate_from_other_thread(void* pointer) {
  const uint32_t offset = get_offset(pointer);
  uint32_t next_offset = foreign_free_offset_.load();
  do {
    get_header(offset).next_free_offset = next_offset;
  } while (!foreign_free_offset_.compare_exchange_weak(next_offset, offset));
}

bool CompactHeap::contains(const void* pointer) const {
  return std::bit_cast<uintptr_t>(pointer) - std::bit_cast<uintptr_t>(storage_.data()) < storage_.size();
}

size_t CompactHeap::get_used_size() const {
  return offsetof(CompactHeap, storage_) + kAlignment + used_size_;
}

CompactHeap::Header& CompactHeap::get_header(uint32_t offset) {
  return *std::launder(reinterpret_cast<Header*>(&storage_[offset - sizeof(Header)]));
}

uint32_t CompactHeap::get_offset(const void* pointer) const {
  return static_cast<const std::byte*>(pointer) - storage_.data();
}

// A block's size includes the header of the next block.
void* CompactHeap::append_block(uint32_t size_class) {
  const uint32_t size = count_units(size_class) * kAlignment;
  if (used_size_ + size > capacity_) return nullptr;
  const uint32_t offset = kAlignment + std::exchange(used_size_, used_size_ + size);
  new (&storage_[offset - sizeof(Header)]) Header{size_class, 0};
  return &storage_[offset];
}

void CompactHeap::collect_foreign_blocks() {
  for (uint32_t offset = foreign_free_offset_.exchange(0); offset != 0;)
    deallocate(&storage_[std::exchange(offset, get_header(offset).next_free_offset)]);
}

}  // namespace tgfs
