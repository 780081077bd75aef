// Read-only arrays outside the heap.
#pragma once

#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <type_traits>

namespace tgfs {

// An immutable copy of an array in a shared mapping. fork(2) does not copy the page tables of such a mapping,
// so neither the time of a fork nor the child's memory depends on the array's size.
template <typename Value>
class SharedArray {
  static_assert(std::is_trivially_copyable_v<Value>);

 public:
  explicit SharedArray(std::span<const Value> values) {
    const size_t size = values.size_bytes();
    if (size == 0) return;
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    std::memcpy(address, values.data(), size);
    mprotect(address, size, PROT_READ);
    values_.reset(static_cast<Value*>(address), [size](Value* mapping) { munmap(mapping, size); });
  }

  const Value& operator[](size_t index) const { return values_.get()[index]; }
  std::span<const Value> get_span(size_t begin, size_t end) const {
    return {values_.get() + begin, end - begin};
  }

 private:
  std::shared_ptr<const Value> values_;
};

}  // namespace tgfs
