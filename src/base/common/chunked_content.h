// A result with random access. Its large sets stay compact, and become text only as they are read.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/common/bytes.h"

namespace tgfs {

// Immutable and thread-safe.
class LazyText {
 public:
  virtual ~LazyText() = default;

  virtual uint64_t size() const = 0;
  // The range is not empty, and lies within the text.
  virtual void copy_range(uint64_t offset, std::span<char> output) const = 0;
  // The same, into new memory.
  Bytes render_range(uint64_t offset, uint64_t size) const;
  // Returns this text's share of the memory that it keeps.
  virtual uint64_t count_storage_bytes() const = 0;
};

// Immutable; copies are cheap.
class ChunkedContent {
 public:
  struct Part {
    Bytes bytes;
    std::shared_ptr<const LazyText> text;  // If set, replaces `bytes`.
  };

  // Identifies a range of a content without keeping that.
  struct Key {
    std::weak_ptr<const void> data;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  ChunkedContent() = default;
  // `owner` is kept as long as the content, a range of it, or one of its rendered chunks.
  explicit ChunkedContent(std::vector<Part> parts, std::shared_ptr<const void> owner = nullptr);
  ChunkedContent(Chunks chunks);  // NOLINT(google-explicit-constructor)

  uint64_t size() const { return size_; }
  // Returns at most `size` bytes from `offset`.
  ChunkedContent get_range(uint64_t offset, uint64_t size = UINT64_MAX) const;
  // Returns non-empty chunks. Only lazy parts take new memory.
  Chunks render_chunks() const;
  // Writes exactly `size()` bytes.
  void copy_bytes(char* output) const;

  Key get_key() const { return {data_, offset_, size_}; }
  bool has_key(const Key& key) const;

 private:
  // Calls visit(part, start, size) for each non-empty range of a part.
  template <typename Visitor>
  void visit_parts(Visitor visit) const;

  struct Data;
  std::shared_ptr<const Data> data_;
  uint64_t offset_ = 0;
  uint64_t size_ = 0;
};

using ContentParts = std::vector<ChunkedContent::Part>;

ContentParts make_parts(Chunks chunks);
uint64_t count_storage_bytes(const ContentParts& parts);

}  // namespace tgfs
