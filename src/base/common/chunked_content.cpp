#include "base/common/chunked_content.h"

#include <algorithm>

namespace tgfs {

struct ChunkedContent::Data {
  std::shared_ptr<const void> owner;
  ContentParts parts;
  std::vector<uint64_t> offsets{0};  // The start of each part, then the end of the last.
};

ChunkedContent::ChunkedContent(ContentParts parts, std::shared_ptr<const void> owner) {
  auto data = std::make_shared<Data>(Data{std::move(owner), std::move(parts)});
  for (const Part& part : data->parts) {
    size_ += part.text ? part.text->size() : part.bytes.view.size();
    data->offsets.push_back(size_);
  }
  data_ = std::move(data);
}

ChunkedContent::ChunkedContent(Chunks chunks) : ChunkedContent(make_parts(std::move(chunks))) {}

ChunkedContent ChunkedContent::get_range(uint64_t offset, uint64_t size) const {
  ChunkedContent range = *this;
  offset = std::min(offset, size_);
  range.offset_ += offset;
  range.size_ = std::min(size, size_ - offset);
  return range;
}

Chunks ChunkedContent::render_chunks() const {
  Chunks chunks;
  for (uint64_t offset = offset_, end = offset_ + size_; offset < end; offset += chunks.back().view.size()) {
    const auto part_end = std::ranges::upper_bound(data_->offsets, offset);
    const Part& part = data_->parts[part_end - data_->offsets.begin() - 1];
    const uint64_t start = offset - *(part_end - 1);
    const uint64_t size = std::min(end, *part_end) - offset;
    chunks.push_back(part.text ? part.text->render_range(start, size)
                               : Bytes{part.bytes.view.substr(start, size), data_});
  }
  return chunks;
}

ContentParts make_parts(Chunks chunks) {
  ContentParts parts;
  for (Bytes& chunk : chunks) parts.push_back({std::move(chunk)});
  return parts;
}

uint64_t count_storage_bytes(const ContentParts& parts) {
  uint64_t byte_count = 0;
  for (const auto& [bytes, text] : parts)
    byte_count += text ? text->count_storage_bytes() : bytes.view.size();
  return byte_count;
}

}  // namespace tgfs
