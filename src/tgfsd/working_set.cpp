#include "tgfsd/working_set.h"

#include <bit>
#include <cstdint>
#include <cstdlib>
#include <new>

#include "tgfsd/compact_heap.h"

// Defined in hot_functions.ld. Both are null if the linker does not support that script.
extern "C" [[gnu::weak]] const char hot_functions_begin[];
extern "C" [[gnu::weak]] const char hot_functions_end[];

namespace tgfs {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kMinPageBytes = 4096;
// The address range whose page table entries share a cache line.
constexpr size_t kPageTableLineBytes = kCacheLineBytes / sizeof(uint64_t) * kMinPageBytes;
constexpr size_t kNodeHeapBytes = size_t{40} << 10;

constinit CompactHeap compact_heap;
constinit thread_local bool owns_compact_heap = false;

// Prefetches one cache line in each `stride` bytes of a range, which need not be mapped.
void prefetch_range(uintptr_t address, size_t size, size_t stride) {
  for (size_t offset = 0; offset < size; offset += stride) {
    __builtin_prefetch(std::bit_cast<const void*>(address + offset), /*rw=*/0, /*locality=*/2);
    asm volatile("");  // GCC deletes the calls of a function that only prefetches.
  }
}

}  // namespace

void enable_compact_heap(Role role) {
  compact_heap.reserve_storage(role == Role::kNode ? kNodeHeapBytes : CompactHeap::kMaxCapacityBytes);
  owns_compact_heap = true;
}

void prefetch_working_set() {
  const auto heap_address = std::bit_cast<uintptr_t>(&compact_heap);
  // One line of each page comes first, so that the address translations overlap.
  prefetch_range(heap_address, kNodeHeapBytes, kMinPageBytes);
  // The page table is private and therefore cold, even where other processes keep the code in the cache.
  const auto code_address = std::bit_cast<uintptr_t>(&hot_functions_begin[0]);
  prefetch_range(code_address, std::bit_cast<uintptr_t>(&hot_functions_end[0]) - code_address,
                 kPageTableLineBytes);
  prefetch_range(heap_address, compact_heap.get_used_size(), kCacheLineBytes);
}

}  // namespace tgfs

// A sanitizer has its own operator new. The array and nothrow forms call these.
#ifndef TGFS_HAS_SANITIZER
void* operator new(size_t size) {
  void* pointer = tgfs::owns_compact_heap ? tgfs::compact_heap.allocate(size) : nullptr;
  if (pointer == nullptr) pointer = std::malloc(size);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

void operator delete(void* pointer) noexcept {
  if (!tgfs::compact_heap.contains(pointer)) return std::free(pointer);
  if (tgfs::owns_compact_heap) return tgfs::compact_heap.deallocate(pointer);
  tgfs::compact_heap.deallocate_from_other_thread(pointer);
}

void operator delete(void* pointer, size_t /*size*/) noexcept { operator delete(pointer); }
#endif
