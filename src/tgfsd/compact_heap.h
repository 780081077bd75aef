// An allocator that keeps one thread's small objects in one contiguous block, so that they can be prefetched.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace tgfs {

// A freed block serves only its own size class. Only `deallocate_from_other_thread` is thread-safe.
class CompactHeap {
 public:
  static constexpr size_t kMaxCapacityBytes = size_t{128} << 10;
  static constexpr size_t kMaxAllocationBytes = size_t{12} << 10;

  // `byte_count` is at most kMaxCapacityBytes. Until this call, which is made once, the heap has no room.
  void reserve_storage(uint32_t byte_count);
  // Returns memory that is aligned as that of operator new, or null if the heap has no room for `size` bytes.
  void* allocate(size_t size);
  void deallocate(void* pointer);
  void deallocate_from_other_thread(void* pointer);

  bool contains(const void* pointer) const;
  // Returns the size of the part of this object that has been used, which is at its start.
  size_t get_used_size() const;

 private:
  static constexpr size_t kAlignment = __STDCPP_DEFAULT_NEW_ALIGNMENT__;
  static constexpr size_t kSizeClassCount = 36;

  // Precedes each block. A block is named by its offset in `storage_`, which is never 0.
  struct Header {
    uint32_t size_class;
    uint32_t next_free_offset;
  };

  Header& get_header(uint32_t offset);
  uint32_t get_offset(const void* pointer) const;
  void* append_block(uint32_t size_class);
  void collect_foreign_blocks();

  uint32_t capacity_ = 0;
  uint32_t used_size_ = 0;
  std::array<uint32_t, kSizeClassCount> free_offsets_{};  // The head of each size class's list.
  std::atomic<uint32_t> foreign_free_offset_ = 0;         // The head of the blocks that other threads freed.
  alignas(kAlignment) std::array<std::byte, kAlignment + kMaxCapacityBytes> storage_{};
};

}  // namespace tgfs
