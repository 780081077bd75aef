#include "vfs/fuse/write_position.h"

#include <algorithm>

#include "base/common/file_types.h"

namespace tgfs::fuse {

uint64_t WritePosition::translate_offset(uint64_t offset,
                                         const std::function<bool()>& may_be_sequential) const {
  uint64_t sequential_offset = std::ranges::binary_search(line_ends_, offset) ? kAmbiguousOffset : offset;
  if (offset == position_) sequential_offset = write_end_;
  return sequential_offset != offset && may_be_sequential() ? sequential_offset : offset;
}

void WritePosition::record_write(uint64_t position, uint64_t write_end) {
  position_ = position;
  write_end_ = std::min(write_end, kAmbiguousOffset);
  line_ends_.clear();
}

void WritePosition::record_report_read(uint64_t offset, const ChunkedContent& content) {
  if (offset != position_ && !std::ranges::binary_search(line_ends_, offset)) return;
  line_ends_.clear();
  position_ = offset;
  for (const char character : join_chunks(content.render_chunks())) {
    ++position_;
    if (character == '\n') line_ends_.push_back(position_);
  }
}

}  // namespace tgfs::fuse
