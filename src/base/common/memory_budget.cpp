#include "base/common/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/common/address_space_limit.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxHeadroomDivisor = 9;
constexpr uint64_t kGrowthStepBytes = uint64_t{8} << 20;
// A smaller reservation may be that of a control operation, and is never refused for `ulimit -v`.
constexpr uint64_t kMinProbedBytes = uint64_t{64} << 10;

double to_mebibytes(uint64_t byte_count) { return static_cast<double>(byte_count) / (1 << 20); }

uint64_t get_min_headroom(MemoryUse use, uint64_t max_headroom) {
  if (use == MemoryUse::kAny) return 0;
  if (use == MemoryUse::kLongLivedControl) return max_headroom / 4;
  return use == MemoryUse::kRead ? max_headroom / 2 : max_headroom;
}

}  // namespace

void MemoryBudget::configure(std::string daemon_name, uint64_t limit_bytes, GrowthHandler on_growth) {
  daemon_name_ = std::move(daemon_name);
  limit_bytes_ = limit_bytes;
  on_growth_ = std::move(on_growth);
}

void MemoryBudget::add_cache(EvictableMemory& cache) {
  const std::lock_guard lock(cache_mutex_);
  caches_.push_back(&cache);
}

void MemoryBudget::remove_cache(EvictableMemory& cache) {
  const std::lock_guard lock(cache_mutex_);
  std::erase(caches_, &cache);
}

bool MemoryBudget::reserve_cached_bytes(uint64_t byte_count) {
  if (used_bytes_ + byte_count > limit_bytes_) return false;
  cached_bytes_ += byte_count;
  evict_excess();
  return true;
}

void MemoryBudget::evict_excess() {
  for (int round = 0; round < 2 && used_bytes_ + cached_bytes_ > limit_bytes_; ++round) {
    const std::lock_guard lock(cache_mutex_);
    for (EvictableMemory* cache : caches_) cache->evict_older_half();
  }
}

Status MemoryBudget::grow_reservation(uint64_t old_size, uint64_t new_size, MemoryUse use) {
  // A reservation leaves room for two more of its size, up to a ninth of the limit. So large reservations
  // cannot exhaust the budget, and never cause the refusal of a small one.
  const uint64_t max_headroom = limit_bytes_ / kMaxHeadroomDivisor;
  const uint64_t min_headroom = get_min_headroom(use, max_headroom);
  const uint64_t available_bytes = limit_bytes_ - std::min(min_headroom + 2 * new_size, max_headroom);
  uint64_t used_bytes = used_bytes_;
  while (used_bytes - old_size + new_size <= available_bytes) {
    // Reserved memory may not be allocated yet, so all of it must fit again.
    if (budget_address_space_check != nullptr && use != MemoryUse::kAny &&
        growth_bytes_ + new_size - old_size >= kGrowthStepBytes && new_size >= kMinProbedBytes &&
        !budget_address_space_check(used_bytes - old_size + new_size)) {
      return make_error(ENOMEM,
                        "{} lacks the address space for {:.1f} MiB more; select less, or raise `ulimit -v`",
                        daemon_name_, to_mebibytes(new_size - old_size));
    }
    if (!used_bytes_.compare_exchange_weak(used_bytes, used_bytes - old_size + new_size)) continue;
    evict_excess();
    if (on_growth_ && (growth_bytes_ += new_size - old_size) >= kGrowthStepBytes) {
      growth_bytes_ = 0;
      on_growth_(used_bytes_);
    }
    return {};
  }
  if (new_size > available_bytes) {
    return make_error(ENOMEM,
                      "the memory budget of {} is exhausted: one call may use {:.1f} MiB; select less, read "
                      "binary data with format=json, or raise `tgfs up --memory-budget`",
                      daemon_name_, to_mebibytes(available_bytes));
  }
  return make_error(
      ENOMEM,
      "the memory budget of {} is exhausted: {:.1f} MiB are needed, and {:.1f} of {:.1f} MiB are in use; "
      "do less at a time, close files, or raise `tgfs up --memory-budget`",
      daemon_name_, to_mebibytes(new_size), to_mebibytes(used_bytes - old_size),
      to_mebibytes(available_bytes));
}

const std::shared_ptr<MemoryBudget>& get_process_budget() {
  // Never destroyed, because blocked threads may outlive static destructors.
  static const auto& budget = *new std::shared_ptr(std::make_shared<MemoryBudget>());
  return budget;
}

Status MemoryReservation::reserve(uint64_t capacity) {
  if (capacity <= capacity_) return {};
  return budget_->grow_reservation(capacity_, capacity, use_).map([&] { capacity_ = capacity; });
}

Status MemoryReservation::resize(uint64_t size) {
  return reserve(size).map([&] { size_ = size; });
}

void MemoryReservation::force_size(uint64_t size) {
  if (size != capacity_) budget_->used_bytes_ += size - capacity_;  // Modulo 2^64.
  if (size > capacity_) budget_->evict_excess();
  size_ = capacity_ = size;
}

Result<SharedReservation> reserve_memory(std::shared_ptr<MemoryBudget> budget, uint64_t size, MemoryUse use) {
  auto reservation = std::make_shared<MemoryReservation>(std::move(budget), use);
  return reservation->resize(size).map([&] { return std::move(reservation); });
}

}  // namespace tgfs
