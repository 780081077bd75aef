#include "vfs/fuse/write_position.h"

#include <algorithm>

#include "base/common/file_types.h"

namespace tgfs::fuse {

uint64_t WritePosition::translate_offset(uint64_t offset) const {
  if (offset == position_) return write_end_;
  if (is_hole_start(offset)) return kAmbiguousOffset;
  const bool is_assumed_end = assumed_ends_ && offset > 0 && offset == assumed_ends_->second;
  return is_assumed_end || std::ranges::binary_search(line_ends_, offset) ? kAmbiguousOffset : offset;
}

bool WritePosition::is_continuation(uint64_t offset) const {
  return offset == position_ || std::ranges::binary_search(line_ends_, offset);
}

std::optional<uint64_t> WritePosition::find_distance_from_end(uint64_t offset) const {
  if (!assumed_ends_ || offset == 0 || (offset == position_ && offset != append_end_) ||
      offset < assumed_ends_->second)
    return std::nullopt;
  return offset - assumed_ends_->second;
}

void WritePosition::record_size(uint64_t size, bool is_uniform) {
  is_size_verified_ = is_uniform;
  hole_.reset();
  assumed_ends_.reset();
  if (!is_uniform) assumed_ends_.emplace(size, size);
  if (is_uniform) min_append_position_.reset();
}

void WritePosition::record_seek_to_end(uint64_t size) {
  if (position_ == size) write_end_ = size;
  std::erase(line_ends_, size);
}

void WritePosition::record_append(uint64_t position, uint64_t size) {
  assumed_ends_ = {assumed_ends_ ? assumed_ends_->first : position, position + size};
}

void WritePosition::record_append_range(uint64_t position, uint64_t size, bool is_group) {
  if (!min_append_position_ || append_end_ != position) {
    // A caller that knows the size before its appends may restore it.
    min_append_position_ = is_group && !is_size_verified_ ? position : position + 1;
  }
  append_end_ = position + size;
}

void WritePosition::record_truncation(uint64_t size) {
  record_size(size, /*is_uniform=*/true);
  append_end_.reset();
  min_append_position_.reset();
}

bool WritePosition::is_extension(uint64_t size) const {
  return hole_ && assumed_ends_ && size == hole_->second && size >= assumed_ends_->second;
}

std::optional<uint64_t> WritePosition::find_assumed_size(uint64_t offset) const {
  if (offset == append_end_) return offset;
  if (min_append_position_ && offset >= *min_append_position_ && offset < append_end_) return append_end_;
  if (hole_ && (offset == hole_->first || offset == hole_->second)) return hole_->first;
  if (!assumed_ends_ || offset == 0 || (offset != assumed_ends_->first && offset != assumed_ends_->second))
    return std::nullopt;
  return assumed_ends_->second;
}

void WritePosition::record_write(uint64_t position, uint64_t write_end) {
  position_ = position;
  write_end_ = std::min(write_end, kAmbiguousOffset);
  line_ends_.clear();
}

void WritePosition::record_report_read(uint64_t offset, const ChunkedContent& content) {
  // After a seek, the next write may be meant for that offset or for the end.
  if (offset != position_ && !std::ranges::binary_search(line_ends_, offset)) write_end_ = kAmbiguousOffset;
  line_ends_.clear();
  position_ = offset;
  for (const char character : join_chunks(content.render_chunks())) {
    ++position_;
    if (character == '\n') line_ends_.push_back(position_);
  }
}

}  // namespace tgfs::fuse
