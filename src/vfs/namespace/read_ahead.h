// Read-ahead for a single real file. One operation for many reads saves trips, and its parts cross the levels
// of the tree in a pipeline.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "base/common/bytes.h"
#include "base/common/time.h"

namespace tgfs {

class ReadAhead {
 public:
  // Returns buffered bytes if this read continues the previous one and they are recent.
  std::optional<Bytes> take_bytes(uint64_t offset, uint64_t size);
  // Returns how much to fetch for a read of `size` that take_bytes did not serve.
  uint64_t get_fetch_size(uint64_t size) const;
  // Returns the first `size` bytes of `content`, which was fetched at `offset`, and buffers the others.
  Bytes store_bytes(uint64_t offset, uint64_t size, Bytes content);
  bool has_buffer() const { return !buffer_.view.empty(); }
  void release_expired_buffer();

 private:
  Bytes take_prefix(uint64_t size);

  Bytes buffer_;  // Starts at `next_offset_`.
  uint64_t next_offset_ = 0;
  uint64_t sequential_byte_count_ = 0;
  TimePoint sequence_start_ = std::chrono::steady_clock::now();
  TimePoint expiry_;
};

// The open files that may hold a buffer.
class ReadAheadSet {
 public:
  void add_reader(const std::shared_ptr<ReadAhead>& reader) { readers_.insert(reader); }
  // An idle file otherwise keeps its buffer's share of the memory budget.
  void release_expired_buffers();

 private:
  std::set<std::weak_ptr<ReadAhead>, std::owner_less<>> readers_;
};

}  // namespace tgfs
