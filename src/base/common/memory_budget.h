// Bounds the memory that a daemon holds for its clients' operations.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include <functional>
#include "base/common/bytes.h"
#include "base/common/error.h"

namespace tgfs {

struct MemoryOptions {
  uint64_t budget_bytes = 0;  // 0 selects the default of the daemon's role.
  // Optional. Runs on the reserving thread after each few MiB of new reservations, before they are used.
  std::function<void(uint64_t used_bytes)> on_growth;
};

// Thread-safe.
class MemoryBudget {
 public:
  // `daemon_name` is for error messages, as in "the front end".
  MemoryBudget(std::string daemon_name, uint64_t default_bytes, const MemoryOptions& options = {})
      : daemon_name_(std::move(daemon_name)),
        limit_bytes_(options.budget_bytes != 0 ? options.budget_bytes : default_bytes),
        on_growth_(options.on_growth) {}

  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;

  Status grow_reservation(uint64_t old_size, uint64_t new_size);

  std::string daemon_name_;
  uint64_t limit_bytes_;
  std::function<void(uint64_t)> on_growth_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> growth_bytes_ = 0;  // Since the last call of `on_growth_`.
};

// A share of a budget, which its destructor returns. Like a vector, it has a size and a capacity, and the
// budget counts the capacity. Used by one thread at a time. A call that returns ENOMEM changes nothing.
class MemoryReservation {
 public:
  explicit MemoryReservation(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { budget_->used_bytes_ -= capacity_; }

  uint64_t size() const { return size_; }
  Status reserve(uint64_t capacity);
  Status resize(uint64_t size);
  void shrink_to_fit();

 private:
  std::shared_ptr<MemoryBudget> budget_;
  uint64_t size_ = 0;
  uint64_t capacity_ = 0;
};

// Returns `bytes` with an owner that also keeps `reservation`.
Bytes attach_reservation(Bytes bytes, std::shared_ptr<const MemoryReservation> reservation);

}  // namespace tgfs
