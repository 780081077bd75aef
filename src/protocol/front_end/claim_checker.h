// Asks all nodes whether they claim given ranks. The calls of all jobs share its round trips, which run one
// at a time, so its load does not grow with the number of jobs. See journal/pruning.md.
#pragma once

#include <deque>

#include "protocol/overlay/coordinator.h"

namespace tgfs {

class ClaimChecker {
 public:
  // Receives the nodes that have responded, after the call, that they claim none of the query's ranks.
  using Handler = std::function<void(const RangeSet& cleared_nodes)>;

  explicit ClaimChecker(Coordinator& coordinator) : coordinator_(coordinator) {}

  // It never calls `on_done` before it returns. A round trip does not await stragglers.
  void check_claims(ClaimQuery query, Handler on_done);
  uint64_t get_round_trip_count() const { return round_trip_count_; }

 private:
  struct Batch {
    std::vector<ClaimQuery> queries;
    std::vector<std::pair<size_t, Handler>> calls;  // Each with the index of its query.
    std::vector<RangeSet> claimants;                // By query.

    Status add_matches(std::string_view state);
  };

  void start_round_trip();

  Coordinator& coordinator_;
  std::deque<Batch> waiting_batches_;
  bool has_round_trip_ = false;
  uint64_t round_trip_count_ = 0;
};

}  // namespace tgfs
