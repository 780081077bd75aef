// Reuses the member table of an earlier open whose nodes sent the same records. Every node still responds to
// every open, so no membership is stale. See journal/membership-cache.md.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/common/digest.h"
#include "base/common/memory_budget.h"
#include "protocol/front_end/membership_builder.h"

namespace tgfs {

// Thread-safe. Takes only the free part of the budget.
class MembershipCache final : private EvictableMemory {
 public:
  explicit MembershipCache(std::shared_ptr<MemoryBudget> budget);
  MembershipCache(const MembershipCache&) = delete;
  MembershipCache& operator=(const MembershipCache&) = delete;
  ~MembershipCache() override;

  // `key` is from `add_open_state_digest`. The builders have had `finish_records`.
  std::optional<MembershipBuilder> find_builder(const Digest& key);
  void add_builder(const Digest& key, const MembershipBuilder& builder);

  // Returns a reservation for `membership`. Those of all memberships with one table of names count it once.
  // For the state machine's thread.
  Result<SharedReservation> reserve_membership(const Membership& membership);

  struct RestoredMembership {
    Membership membership;
    SharedReservation memory;
  };

  // Returns the membership of a checkpoint, even beyond the budget: the predecessor's had room for it. Equal
  // memberships and equal tables of names exist once, as they may have there. `digest` is of all but the
  // names. For the state machine's thread.
  Result<std::shared_ptr<const RestoredMembership>> restore_membership(
      std::string_view encoded_names, const Digest& digest,
      const std::function<Result<Membership>(NameTable)>& build_membership);

 private:
  struct Entry {
    Digest key;
    MembershipBuilder builder;
    uint64_t byte_count = 0;
  };

  struct SharedNames {
    NameTable names;
    SharedReservation memory;
  };

  using Reserver = std::function<Result<SharedReservation>(uint64_t byte_count)>;

  Result<SharedReservation> reserve_membership(const Membership& membership, const Reserver& reserve);
  Result<NameTable> restore_names(std::string_view encoded_names) const;
  void evict_older_half() override;
  void evict_oldest_entry();  // Requires `mutex_`.

  std::shared_ptr<MemoryBudget> budget_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used one first.
  uint64_t byte_count_ = 0;
  // Each also keeps its table, so no other table can have that address.
  std::map<const SortedNames*, std::weak_ptr<SharedNames>> name_reservations_;
  std::map<std::pair<Digest, Digest>, std::weak_ptr<const RestoredMembership>> restored_memberships_;
};

}  // namespace tgfs
