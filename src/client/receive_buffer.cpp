#include "client/receive_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>

namespace tgfs {

void ReceiveBuffer::clear() {
  if (data_.use_count() > 1) *this = {};
  size_ = 0;
}

std::span<char> ReceiveBuffer::extend(size_t size) {
  if (size_ + size >= capacity_) {
    constexpr size_t kHugePageBytes = size_t{2} << 20;
    const size_t min_capacity = std::max(size_ + size + 1, 2 * capacity_);
    const size_t alignment = min_capacity >= kHugePageBytes ? kHugePageBytes : alignof(std::max_align_t);
    const size_t capacity = (min_capacity + alignment - 1) / alignment * alignment;
    std::shared_ptr<char> data(static_cast<char*>(std::aligned_alloc(alignment, capacity)), std::free);
    if (!data) throw std::bad_alloc();
    if (alignment == kHugePageBytes) ::madvise(data.get(), capacity, MADV_HUGEPAGE);
    std::copy_n(data_.get(), size_, data.get());
    data_ = std::move(data);
    capacity_ = capacity;
  }
  size_ += size;
  data_.get()[size_] = '\0';
  return {data_.get() + size_ - size, size};
}

}  // namespace tgfs
