// Bounds the memory that a daemon holds for its clients. Each daemon has one budget.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/error.h"

namespace tgfs {

// Each use leaves a part of the budget to those before it.
enum class MemoryUse : uint8_t {
  kAny,  // Control operations, and the brief bookkeeping of a request.
  // What a client may need for a control operation but can also accumulate, such as `ctl` descriptors.
  kLongLivedControl,
  kRead,         // Results, and what other open files and named groups keep.
  kFileContent,  // The buffers of exported files, of which one read can have thousands.
};

// A cache, whose memory the budget takes back for reservations. Two calls empty it.
class EvictableMemory {
 public:
  virtual ~EvictableMemory() = default;

  // Runs on any thread, and must not reserve memory.
  virtual void evict_older_half() = 0;
};

// Thread-safe, except for `configure`.
class MemoryBudget {
 public:
  // Runs on the reserving thread after each few MiB of new reservations, before they are used.
  using GrowthHandler = std::function<void(uint64_t used_bytes)>;

  // `daemon_name` is for error messages, as in "the front end".
  explicit MemoryBudget(std::string daemon_name = "this process", uint64_t limit_bytes = INT64_MAX)
      : daemon_name_(std::move(daemon_name)), limit_bytes_(limit_bytes) {}

  void configure(std::string daemon_name, uint64_t limit_bytes, GrowthHandler on_growth = nullptr);
  uint64_t get_limit_bytes() const { return limit_bytes_; }
  // Returns the total of the reservations, which excludes the caches.
  uint64_t get_used_bytes() const { return used_bytes_; }

  void add_cache(EvictableMemory& cache);
  void remove_cache(EvictableMemory& cache);
  // Evicts other cached bytes if necessary. Returns false if the reservations leave no room.
  bool reserve_cached_bytes(uint64_t byte_count);
  void release_cached_bytes(uint64_t byte_count) { cached_bytes_ -= byte_count; }

 private:
  friend class MemoryReservation;

  Status grow_reservation(uint64_t old_size, uint64_t new_size, MemoryUse use);
  // Evicts until the reservations and the caches fit together.
  void evict_excess();

  std::string daemon_name_;
  uint64_t limit_bytes_;
  GrowthHandler on_growth_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> cached_bytes_ = 0;
  std::atomic<uint64_t> growth_bytes_ = 0;  // Since the last call of `on_growth_`.
  std::mutex cache_mutex_;
  std::vector<EvictableMemory*> caches_;
};

// Returns the budget of the daemon that this process runs, for its providers and links. It has no limit until
// the daemon configures it. A state machine takes its budget from DaemonConfig, because the simulator runs
// many.
const std::shared_ptr<MemoryBudget>& get_process_budget();

// A share of a budget, which its destructor returns. Like a vector, it has a size and a capacity, and the
// budget counts the capacity. Used by one thread at a time. A call that returns ENOMEM changes nothing.
class MemoryReservation {
 public:
  explicit MemoryReservation(std::shared_ptr<MemoryBudget> budget, MemoryUse use = MemoryUse::kAny)
      : budget_(std::move(budget)), use_(use) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { budget_->used_bytes_ -= capacity_; }

  const std::shared_ptr<MemoryBudget>& get_budget() const { return budget_; }
  uint64_t size() const { return size_; }
  Status reserve(uint64_t capacity);
  Status resize(uint64_t size);
  Status grow(uint64_t byte_count) { return resize(size_ + byte_count); }
  // Sets the size and the capacity, even beyond the limit. For shrinking, and for memory that an admitted
  // operation cannot do without, such as its reply; that memory then keeps further operations out.
  void force_size(uint64_t size);
  void shrink_to_fit() { force_size(size_); }

 private:
  std::shared_ptr<MemoryBudget> budget_;
  MemoryUse use_;
  uint64_t size_ = 0;
  uint64_t capacity_ = 0;
};

using SharedReservation = std::shared_ptr<MemoryReservation>;

Result<SharedReservation> reserve_memory(std::shared_ptr<MemoryBudget> budget, uint64_t size,
                                         MemoryUse use = MemoryUse::kAny);

// Returns a pointer to `*value` that also keeps `reservation`.
template <typename Value>
std::shared_ptr<Value> attach_reservation(std::shared_ptr<Value> value,
                                          std::shared_ptr<const MemoryReservation> reservation) {
  using Owners = std::pair<std::shared_ptr<const MemoryReservation>, std::shared_ptr<const void>>;
  Value* const pointer = value.get();
  return {std::make_shared<const Owners>(std::move(reservation), std::move(value)), pointer};
}

inline Bytes attach_reservation(Bytes bytes, std::shared_ptr<const MemoryReservation> reservation) {
  return {bytes.view, attach_reservation(std::move(bytes.owner), std::move(reservation))};
}

}  // namespace tgfs
