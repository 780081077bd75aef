#include "base/common/content_cache.h"

#include <utility>

namespace tgfs {
namespace {

constexpr size_t kMaxContentBytes = size_t{4} << 20;
constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

std::optional<Bytes> ContentCache::find_content(const Digest& digest) {
  if (const auto position = newer_.find(digest); position != newer_.end()) return position->second;
  const auto entry = older_.extract(digest);
  if (entry.empty()) return std::nullopt;
  add_content(digest, entry.mapped());
  return entry.mapped();
}

void ContentCache::add_content(const Digest& digest, Bytes bytes) {
  if (bytes.view.size() > kMaxContentBytes) return;
  if (newer_byte_count_ >= generation_bytes_) {
    older_ = std::exchange(newer_, {});
    newer_byte_count_ = 0;
  }
  newer_byte_count_ += bytes.view.size() + kEntryOverheadBytes;
  newer_.emplace(digest, std::move(bytes));
}

}  // namespace tgfs
