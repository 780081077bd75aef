// Read-ahead for a single real file. One operation for many reads saves round trips, and the next one runs
// while the client consumes the bytes of the last.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "base/common/bytes.h"
#include "base/common/file_types.h"
#include "base/common/time.h"

namespace tgfs {

class ReadAhead {
 public:
  // Returns buffered bytes if this read continues the previous one and they are recent.
  std::optional<Chunks> take_bytes(uint64_t offset, uint64_t size);
  // Returns how much to fetch for a read of `size` that take_bytes did not serve.
  uint64_t get_fetch_size(uint64_t size) const;
  // Returns the first `size` bytes of `content`, which was fetched for `range`, and buffers the others.
  Chunks store_bytes(const ByteRange& range, uint64_t size, Bytes content);
  // Returns the range to fetch before any read needs it, if the reads are sequential and fast.
  std::optional<ByteRange> start_prefetch();
  // Ignores `content` if the reads have left its range since start_prefetch.
  void finish_prefetch(const ByteRange& range, Bytes content);
  // Whether the pending prefetch continues the buffered bytes.
  bool awaits_prefetch() const { return awaits_prefetch_; }
  bool has_buffer() const { return !buffers_.empty(); }
  void release_expired_buffer();

 private:
  struct Buffer {
    Bytes bytes;
    TimePoint expiry;
  };

  void append_buffer(const ByteRange& range, Bytes content);
  Chunks take_prefix(uint64_t size);

  std::deque<Buffer> buffers_;  // They start at `next_offset_`.
  uint64_t buffered_size_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t sequential_byte_count_ = 0;
  TimePoint sequence_start_ = Clock::now();
  TimePoint sequence_expiry_;
  bool can_prefetch_ = false;  // The latest fetch did not reach the end of the file.
  bool awaits_prefetch_ = false;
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
