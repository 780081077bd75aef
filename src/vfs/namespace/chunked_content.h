// Random access to a rendered result, without copying its bytes.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "base/common/bytes.h"

namespace tgfs {

// For output only.
inline iovec make_iovec(const Bytes& bytes) {
  return {const_cast<char*>(bytes.view.data()), bytes.view.size()};
}

class ChunkedContent {
 public:
  explicit ChunkedContent(Chunks chunks);

  uint64_t size() const { return offsets_.back(); }
  // Returns non-empty chunks with at most `size` bytes from `offset`.
  Chunks get_slice(uint64_t offset, uint64_t size) const;

 private:
  Chunks chunks_;
  std::vector<uint64_t> offsets_{0};  // The start of each chunk, then the end of the last.
};

}  // namespace tgfs
