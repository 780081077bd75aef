// The memory into which a whole content is received.
#pragma once

#include <span>

#include "base/common/bytes.h"

namespace tgfs {

// A large buffer has huge pages: the page faults of a result cost more than its transfer.
class ReceiveBuffer {
 public:
  // Keeps the memory, unless a result of `get_bytes` still has it.
  void clear();
  // Appends `size` uninitialized bytes, and returns them. A NUL follows them.
  std::span<char> extend(size_t size);
  void shrink(size_t size) { size_ = size; }
  Bytes get_bytes() const { return {{data_.get(), size_}, data_}; }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace tgfs
