#include "vfs/namespace/read_ahead.h"

#include <algorithm>

namespace tgfs {
namespace {

constexpr uint64_t kMinSequentialBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxFetchBytes = uint64_t{8} << 20;
constexpr Duration kMaxBufferAge = std::chrono::milliseconds(200);

}  // namespace

std::optional<Bytes> ReadAhead::take_bytes(uint64_t offset, uint64_t size) {
  if (offset != next_offset_ || std::chrono::steady_clock::now() > expiry_) *this = {};
  // The kernel takes a short read for the end of the file.
  if (buffer_.view.size() < size) return std::nullopt;
  return take_prefix(size);
}

uint64_t ReadAhead::get_fetch_size(uint64_t size) const {
  // At most what has been read in a second, so that slow storage or a slow link does not cause a timeout.
  const uint64_t elapsed_seconds =
      (std::chrono::steady_clock::now() - sequence_start_) / std::chrono::seconds(1);
  if (sequential_byte_count_ >= kMinSequentialBytes)
    size = std::max(size, sequential_byte_count_ / (elapsed_seconds + 1));
  return std::min(size, kMaxFetchBytes);
}

Bytes ReadAhead::store_bytes(uint64_t offset, uint64_t size, Bytes content) {
  buffer_ = std::move(content);
  next_offset_ = offset;
  expiry_ = std::chrono::steady_clock::now() + kMaxBufferAge;
  return take_prefix(size);
}

void ReadAhead::release_expired_buffer() {
  if (std::chrono::steady_clock::now() > expiry_) buffer_ = {};
}

Bytes ReadAhead::take_prefix(uint64_t size) {
  Bytes prefix{buffer_.view.substr(0, size), buffer_.owner};
  buffer_.view.remove_prefix(prefix.view.size());
  if (buffer_.view.empty()) buffer_ = {};
  next_offset_ += prefix.view.size();
  sequential_byte_count_ += prefix.view.size();
  return prefix;
}

void ReadAheadSet::release_expired_buffers() {
  std::erase_if(readers_, [](const std::weak_ptr<ReadAhead>& weak_reader) {
    const std::shared_ptr<ReadAhead> reader = weak_reader.lock();
    if (reader) reader->release_expired_buffer();
    return !reader || !reader->has_buffer();
  });
}

}  // namespace tgfs
