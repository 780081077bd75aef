#include "base/common/memory_budget.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

constexpr uint64_t kMaxHeadroomDivisor = 9;

double to_mebibytes(uint64_t byte_count) { return static_cast<double>(byte_count) / (1 << 20); }

}  // namespace

Status MemoryBudget::grow_reservation(uint64_t old_size, uint64_t new_size) {
  // A reservation leaves room for two more of its size, up to a ninth of the limit. So large reservations
  // cannot exhaust the budget, and never cause the refusal of a small one.
  const uint64_t available_bytes = limit_bytes_ - std::min(2 * new_size, limit_bytes_ / kMaxHeadroomDivisor);
  uint64_t used_bytes = used_bytes_;
  while (used_bytes - old_size + new_size <= available_bytes) {
    if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes - old_size + new_size)) return {};
  }
  return make_error(
      ENOMEM,
      "the memory budget of {} is exhausted: this needs at least {:.1f} MiB, and other reads and "
      "open files hold {:.1f} of the {:.1f} MiB that it may use",
      daemon_name_, to_mebibytes(new_size), to_mebibytes(used_bytes - old_size),
      to_mebibytes(available_bytes));
}

Status MemoryReservation::reserve(uint64_t capacity) {
  if (capacity <= capacity_) return {};
  return budget_->grow_reservation(capacity_, capacity).map([&] { capacity_ = capacity; });
}

Status MemoryReservation::resize(uint64_t size) {
  return reserve(size).map([&] { size_ = size; });
}

void MemoryReservation::shrink_to_fit() { budget_->used_bytes_ -= std::exchange(capacity_, size_) - size_; }

Bytes attach_reservation(Bytes bytes, std::shared_ptr<const MemoryReservation> reservation) {
  using Owners = std::pair<std::shared_ptr<const void>, std::shared_ptr<const MemoryReservation>>;
  return {bytes.view, std::make_shared<const Owners>(std::move(bytes.owner), std::move(reservation))};
}

}  // namespace tgfs
