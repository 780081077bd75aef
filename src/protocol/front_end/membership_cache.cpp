#include "protocol/front_end/membership_cache.h"

namespace tgfs {
namespace {

// Opens of `ctl` and of other files have different records, and so do those of several jobs.
constexpr size_t kMaxEntryCount = 8;
constexpr uint64_t kBudgetDivisor = 3;

}  // namespace

MembershipCache::MembershipCache(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {
  budget_->add_cache(*this);
}

MembershipCache::~MembershipCache() {
  budget_->remove_cache(*this);
  budget_->release_cached_bytes(byte_count_);
}

std::optional<MembershipBuilder> MembershipCache::find_builder(const Digest& key) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return std::nullopt;
  entries_.splice(entries_.begin(), entries_, entry);
  return entry->builder;
}

void MembershipCache::add_builder(const Digest& key, const MembershipBuilder& builder) {
  const uint64_t byte_count = builder.count_storage_bytes();
  const uint64_t max_bytes = budget_->get_limit_bytes() / kBudgetDivisor;
  // The reservation may call `evict_older_half`.
  if (byte_count > max_bytes || !budget_->reserve_cached_bytes(byte_count)) return;
  const std::lock_guard lock(mutex_);
  entries_.push_front({key, builder, byte_count});
  byte_count_ += byte_count;
  while (entries_.size() > kMaxEntryCount || byte_count_ > max_bytes) evict_oldest_entry();
}

Result<SharedReservation> MembershipCache::reserve_membership(const Membership& membership) {
  constexpr uint64_t kMinSharedBytes = 64 << 10;
  const NameTable& names = membership.table.names;
  const uint64_t name_bytes = names.count_storage_bytes();
  const uint64_t byte_count = count_storage_bytes(membership);
  if (name_bytes < kMinSharedBytes) return reserve_memory(budget_, byte_count);
  std::erase_if(name_reservations_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<MemoryReservation>& entry = name_reservations_[&names.get_sorted_names()];
  SharedReservation shared = entry.lock();
  if (!shared) {
    const auto memory = reserve_memory(budget_, name_bytes);
    if (!memory) return memory;
    shared = {std::make_shared<std::pair<NameTable, SharedReservation>>(names, *memory), memory->get()};
    entry = shared;
  }
  return reserve_memory(budget_, byte_count - name_bytes).map([&shared](SharedReservation own) {
    return attach_reservation(std::move(own), std::move(shared));
  });
}

void MembershipCache::evict_older_half() {
  const std::lock_guard lock(mutex_);
  for (size_t count = 0; count < kMaxEntryCount / 2 && !entries_.empty(); ++count) evict_oldest_entry();
}

void MembershipCache::evict_oldest_entry() {
  byte_count_ -= entries_.back().byte_count;
  budget_->release_cached_bytes(entries_.back().byte_count);
  entries_.pop_back();
}

}  // namespace tgfs
