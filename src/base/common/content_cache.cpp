#include "base/common/content_cache.h"

#include <utility>

namespace tgfs {
namespace {

constexpr size_t kMaxContentBytes = size_t{4} << 20;
// A generation ends at this fraction of the budget, so that an idle daemon stays small.
constexpr uint64_t kGenerationDivisor = 12;

uint64_t count_entry_bytes(const Bytes& bytes) {
  constexpr size_t kEntryOverheadBytes = 160;
  return bytes.view.size() + kEntryOverheadBytes;
}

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
  if (const auto found = newer_.contents.find(digest); found != newer_.contents.end()) return found->second;
  auto entry = older_.contents.extract(digest);
  if (entry.empty()) return std::nullopt;
  older_.byte_count -= count_entry_bytes(entry.mapped());
  newer_.byte_count += count_entry_bytes(entry.mapped());
  return newer_.contents.insert(std::move(entry)).position->second;
}

void ContentCache::add_content(const Digest& digest, Bytes bytes) {
  if (bytes.view.size() > kMaxContentBytes) return;
  const uint64_t byte_count = count_entry_bytes(bytes);
  if (!budget_->reserve_cached_bytes(byte_count)) return;  // It may call `evict_older_half`.
  const std::lock_guard lock(mutex_);
  if (newer_.byte_count >= budget_->get_limit_bytes() / kGenerationDivisor) start_generation();
  if (newer_.contents.emplace(digest, std::move(bytes)).second) {
    newer_.byte_count += byte_count;
  } else {
    budget_->release_cached_bytes(byte_count);
  }
}

void ContentCache::clear() {
  const std::lock_guard lock(mutex_);
  start_generation();
  start_generation();
}

void ContentCache::evict_older_half() {
  const std::lock_guard lock(mutex_);
  start_generation();
}

void ContentCache::start_generation() {
  budget_->release_cached_bytes(std::exchange(older_, std::exchange(newer_, {})).byte_count);
}

}  // namespace tgfs
