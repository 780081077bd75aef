// Loads memory into the processor's cache ahead of its use.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace tgfs {

inline constexpr size_t kCacheLineBytes = 64;
inline constexpr size_t kMinPageBytes = 4096;

// Need not be mapped.
struct AddressRange {
  uintptr_t address = 0;
  size_t size = 0;
};

// Prefetches one cache line in each `stride` bytes of `range`. A whole page takes
// as long as one cache miss (journal/working-set.md).
inline void prefetch_range(AddressRange range, size_t stride = kCacheLineBytes) {
  const uintptr_t end = range.address + range.size;
  for (uintptr_t line = range.address / kCacheLineBytes * kCacheLineBytes; line < end; line += stride) {
    __builtin_prefetch(std::bit_cast<const void*>(line), /*rw=*/0, /*locality=*/2);
    // GCC deletes the calls of a function that only prefetches.
    asm volatile("");
  }
}

// Starts the address translations of `range`. Those of several ranges overlap if they precede their data.
inline void prefetch_page_tables(AddressRange range) { prefetch_range(range, kMinPageBytes); }

}  // namespace tgfs
