#include "vfs/namespace/read_ahead.h"

#include <algorithm>

#include "base/common/file_version.h"

namespace tgfs {
namespace {

constexpr uint64_t kMinSequentialBytes = uint64_t{2} << 20;
// Below the size from which a daemon's allocator maps new pages for each buffer. See
// journal/file-transfers.md.
constexpr uint64_t kMaxAheadBytes = uint64_t{3} << 20;
constexpr Duration kMaxBufferAge = std::chrono::milliseconds(200);

}  // namespace

std::optional<Chunks> ReadAhead::take_bytes(uint64_t offset, uint64_t size) {
  release_expired_buffer();
  if (offset != next_offset_ || (!awaits_prefetch_ && Clock::now() > sequence_expiry_)) *this = {};
  // The kernel takes a short read for the end of the file.
  if (buffered_size_ < size) return std::nullopt;
  return take_prefix(size);
}

uint64_t ReadAhead::get_fetch_size(uint64_t size) const {
  // At most what has been read in a second, so that slow storage or a slow link does not cause a timeout.
  const uint64_t elapsed_seconds = (Clock::now() - sequence_start_) / std::chrono::seconds(1);
  if (sequential_byte_count_ >= kMinSequentialBytes)
    size = std::max(size, std::min(sequential_byte_count_ / (elapsed_seconds + 1), kMaxAheadBytes));
  return std::min(size, kMaxFetchBytes);
}

Chunks ReadAhead::store_bytes(const ByteRange& range, uint64_t size, Bytes content) {
  buffers_.clear();
  buffered_size_ = 0;
  next_offset_ = range.offset;
  append_buffer(range, std::move(content));
  return take_prefix(std::min(size, buffered_size_));
}

std::optional<ByteRange> ReadAhead::start_prefetch() {
  if (awaits_prefetch_ || !can_prefetch_ || buffered_size_ > kMaxAheadBytes ||
      get_fetch_size(0) < kMaxAheadBytes)
    return std::nullopt;
  awaits_prefetch_ = true;
  return ByteRange{next_offset_ + buffered_size_, kMaxAheadBytes};
}

void ReadAhead::finish_prefetch(const ByteRange& range, Bytes content) {
  if (awaits_prefetch_ && range.offset == next_offset_ + buffered_size_)
    append_buffer(range, std::move(content));
  awaits_prefetch_ = false;
}

void ReadAhead::release_expired_buffer() {
  if (!buffers_.empty() && Clock::now() > buffers_.front().expiry) *this = {};
}

void ReadAhead::append_buffer(const ByteRange& range, Bytes content) {
  awaits_prefetch_ = false;
  // A larger read would fetch the prefetched bytes again.
  can_prefetch_ = content.view.size() == range.length && range.length <= kMaxAheadBytes;
  sequence_expiry_ = Clock::now() + kMaxBufferAge;
  buffered_size_ += content.view.size();
  if (!content.view.empty()) buffers_.push_back({std::move(content), sequence_expiry_});
}

Chunks ReadAhead::take_prefix(uint64_t size) {
  buffered_size_ -= size;
  next_offset_ += size;
  sequential_byte_count_ += size;
  Chunks chunks;
  for (; size > 0; size -= chunks.back().view.size()) {
    Bytes& bytes = buffers_.front().bytes;
    bytes.view.remove_prefix(chunks.emplace_back(Bytes{bytes.view.substr(0, size), bytes.owner}).view.size());
    if (bytes.view.empty()) buffers_.pop_front();
  }
  return chunks;
}

void ReadAheadSet::release_expired_buffers() {
  std::erase_if(readers_, [](const std::weak_ptr<ReadAhead>& weak_reader) {
    const std::shared_ptr<ReadAhead> reader = weak_reader.lock();
    if (reader) reader->release_expired_buffer();
    return !reader || !reader->has_buffer();
  });
}

}  // namespace tgfs
