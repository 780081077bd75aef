// Collects the states of one open, within a memory budget. They are decoded only if the cache has no builder
// for all of them together.
#pragma once

#include "protocol/front_end/membership_cache.h"

namespace tgfs {

class OpenStates {
 public:
  // `fallback_budget`, if set, takes what that of `memory` refuses. `cache` may be null.
  OpenStates(SharedReservation memory, std::shared_ptr<MemoryBudget> fallback_budget, MembershipCache* cache)
      : memory_(std::move(memory)), fallback_budget_(std::move(fallback_budget)), cache_(cache) {}

  void add_state(const RangeSet& nodes, std::string_view state);
  // Returns the builder with the states so far, or null once the budget has refused it.
  MembershipBuilder* get_builder();
  // Follows the last state, and calls `finish_records`. Appends the nodes of malformed states to `failures`.
  Status finish_states(const Roster& roster, std::vector<Failure>& failures);

 private:
  struct PendingState {
    RangeSet nodes;
    std::string bytes;
  };

  bool is_worth_caching() const;
  void update_reservation();

  SharedReservation memory_;
  std::shared_ptr<MemoryBudget> fallback_budget_;
  MembershipCache* cache_;  // Null once a state has been decoded.
  Result<MembershipBuilder> builder_;
  std::vector<PendingState> pending_states_;
  uint64_t pending_bytes_ = 0;
  size_t digested_count_ = 0;  // Of `pending_states_`.
  Digest key_;
  std::vector<Failure> failures_;
};

}  // namespace tgfs
