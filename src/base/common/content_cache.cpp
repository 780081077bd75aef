#include "base/common/content_cache.h"

#include <utility>

namespace tgfs {
namespace {

constexpr size_t kMaxContentBytes = size_t{4} << 20;
// A generation ends at this fraction of the budget, so that an idle daemon stays small.
constexpr uint64_t kGenerationDivisor = 12;
constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

ContentCache::ContentCache(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {
  budget_->add_cache(*this);
}

ContentCache::~ContentCache() {
  budget_->remove_cache(*this);
  clear();
}

std::optional<Bytes> ContentCache::find_content(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const Bytes* content = contents_.find_value(digest, budget_->get_limit_bytes() / kGenerationDivisor);
  release_evicted_bytes();
  return content != nullptr ? std::optional(*content) : std::nullopt;
}

void ContentCache::add_content(const Digest& digest, Bytes bytes) {
  if (bytes.view.size() > kMaxContentBytes) return;
  const uint64_t byte_count = bytes.view.size() + kEntryOverheadBytes;
  if (!budget_->reserve_cached_bytes(byte_count)) return;  // It may call `evict_older_half`.
  const std::lock_guard lock(mutex_);
  reserved_bytes_ += byte_count;
  contents_.store_value(digest, std::move(bytes), byte_count,
                        budget_->get_limit_bytes() / kGenerationDivisor);
  release_evicted_bytes();
}

void ContentCache::clear() {
  const std::lock_guard lock(mutex_);
  contents_ = {};
  release_evicted_bytes();
}

void ContentCache::evict_older_half() {
  const std::lock_guard lock(mutex_);
  contents_.start_generation();
  release_evicted_bytes();
}

void ContentCache::release_evicted_bytes() {
  const uint64_t kept_bytes = contents_.get_total_cost();
  if (kept_bytes < reserved_bytes_)
    budget_->release_cached_bytes(std::exchange(reserved_bytes_, kept_bytes) - kept_bytes);
}

}  // namespace tgfs
