#include "protocol/front_end/membership_cache.h"

#include <bit>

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
  return reserve_membership(membership,
                            [this](uint64_t byte_count) { return reserve_memory(budget_, byte_count); });
}

Result<SharedReservation> MembershipCache::reserve_membership(const Membership& membership,
                                                              const Reserver& reserve) {
  constexpr uint64_t kMinSharedBytes = 64 << 10;
  const NameTable& names = membership.table.names;
  const uint64_t name_bytes = names.count_storage_bytes();
  const uint64_t byte_count = count_storage_bytes(membership);
  if (name_bytes < kMinSharedBytes) return reserve(byte_count);
  std::erase_if(name_reservations_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<SharedNames>& entry = name_reservations_[&names.get_sorted_names()];
  std::shared_ptr<SharedNames> shared = entry.lock();
  if (!shared) {
    const auto memory = reserve(name_bytes);
    if (!memory) return memory;
    entry = shared = std::make_shared<SharedNames>(SharedNames{names, *memory});
  }
  return reserve(byte_count - name_bytes).map([&shared](SharedReservation own) {
    return attach_reservation(std::move(own), SharedReservation(shared, shared->memory.get()));
  });
}

Result<NameTable> MembershipCache::restore_names(std::string_view encoded_names) const {
  for (const auto& [key, entry] : name_reservations_) {
    if (const auto shared = entry.lock(); shared && shared->names.get_encoded_runs() == encoded_names)
      return shared->names;
  }
  return decode_value<std::vector<NameRun>>(encoded_names).map([](std::vector<NameRun>&& runs) {
    return NameTable(std::move(runs));
  });
}

Result<std::shared_ptr<const MembershipCache::RestoredMembership>> MembershipCache::restore_membership(
    std::string_view encoded_names, const Digest& digest,
    const std::function<Result<Membership>(NameTable)>& build_membership) {
  const std::pair key(compute_digest(encoded_names), digest);
  if (const auto found = restored_memberships_.find(key); found != restored_memberships_.end()) {
    if (auto restored = found->second.lock()) return restored;
  }
  Result<Membership> membership = restore_names(encoded_names).and_then(build_membership);
  if (!membership) return forward_error(membership);
  const auto force_reservation = [this](uint64_t byte_count) {
    auto memory = std::make_shared<MemoryReservation>(budget_);
    memory->force_size(byte_count);
    return memory;
  };
  SharedReservation memory = reserve_membership(*membership, force_reservation).value();
  const auto restored = std::make_shared<const RestoredMembership>(
      RestoredMembership{std::move(*membership), std::move(memory)});
  if (std::has_single_bit(restored_memberships_.size()))
    std::erase_if(restored_memberships_, [](const auto& entry) { return entry.second.expired(); });
  restored_memberships_[key] = restored;
  return restored;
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
