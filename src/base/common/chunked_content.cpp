#include "base/common/chunked_content.h"

#include <algorithm>

namespace tgfs {

Bytes LazyText::render_range(uint64_t offset, uint64_t size) const {
  const std::shared_ptr<char[]> buffer(new char[size]);  // NOLINT(modernize-avoid-c-arrays)
  copy_range(offset, {buffer.get(), size});
  return {{buffer.get(), size}, buffer};
}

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

template <typename Visitor>
void ChunkedContent::visit_parts(Visitor visit) const {
  for (uint64_t offset = offset_, end = offset_ + size_; offset < end;) {
    const auto part_end = std::ranges::upper_bound(data_->offsets, offset);
    const uint64_t size = std::min(end, *part_end) - offset;
    visit(data_->parts[part_end - data_->offsets.begin() - 1], offset - *(part_end - 1), size);
    offset += size;
  }
}

Chunks ChunkedContent::render_chunks() const {
  Chunks chunks;
  visit_parts([&](const Part& part, uint64_t start, uint64_t size) {
    chunks.push_back(part.text ? part.text->render_range(start, size)
                               : Bytes{part.bytes.view.substr(start, size), data_});
  });
  return chunks;
}

void ChunkedContent::copy_bytes(char* output) const {
  visit_parts([&](const Part& part, uint64_t start, uint64_t size) {
    if (part.text) {
      part.text->copy_range(start, {output, size});
    } else {
      part.bytes.view.copy(output, size, start);
    }
    output += size;
  });
}

bool ChunkedContent::has_key(const Key& key) const {
  return offset_ == key.offset && size_ == key.size && key.data.lock() == data_;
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
