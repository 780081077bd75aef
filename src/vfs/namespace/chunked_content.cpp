#include "vfs/namespace/chunked_content.h"

#include <algorithm>

namespace tgfs {

ChunkedContent::ChunkedContent(Chunks chunks) : chunks_(std::move(chunks)) {
  for (const Bytes& chunk : chunks_) offsets_.push_back(offsets_.back() + chunk.view.size());
}

Chunks ChunkedContent::get_slice(uint64_t offset, uint64_t size) const {
  Chunks slice;
  size_t index = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
  for (; index < chunks_.size() && size > 0; ++index) {
    const std::string_view view = chunks_[index].view.substr(offset - offsets_[index], size);
    if (!view.empty()) slice.push_back({view, chunks_[index].owner});
    offset += view.size();
    size -= view.size();
  }
  return slice;
}

}  // namespace tgfs
