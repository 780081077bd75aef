#include "tgfsd/working_set.h"

#include <cstdlib>
#include <new>

#include "base/common/prefetch.h"
#include "tgfsd/compact_heap.h"

namespace tgfs {
namespace {

constexpr size_t kNodeHeapBytes = size_t{40} << 10;
// The depth of the calls that handle a request, and of the event loop above them.
constexpr size_t kHandlerStackBytes = size_t{12} << 10;
constexpr size_t kLoopStackBytes = size_t{1} << 10;

constinit CompactHeap compact_heap;
constinit thread_local bool owns_compact_heap = false;

}  // namespace

void enable_compact_heap(Role role) {
  compact_heap.reserve_storage(role == Role::kNode ? kNodeHeapBytes : CompactHeap::kMaxCapacityBytes);
  owns_compact_heap = true;
}

void prefetch_working_set() {
  const auto heap_address = std::bit_cast<uintptr_t>(&compact_heap);
  const AddressRange stack{std::bit_cast<uintptr_t>(__builtin_frame_address(0)) - kHandlerStackBytes,
                           kHandlerStackBytes + kLoopStackBytes};
  prefetch_page_tables({heap_address, kNodeHeapBytes});
  prefetch_page_tables(stack);
  prefetch_range({heap_address, compact_heap.get_used_size()});
  prefetch_range(stack);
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
