#include "protocol/front_end/claim_checker.h"

#include <algorithm>

#include "protocol/front_end/missing_nodes.h"

namespace tgfs {
namespace {

// Every node receives each query of a batch.
constexpr size_t kMaxBatchQueryCount = 256;
constexpr Duration kCheckTimeout = std::chrono::seconds(1);

}  // namespace

// Invariant: a call joins only a round trip that has not started.
void ClaimChecker::check_claims(ClaimQuery query, Handler on_done) {
  if (waiting_batches_.empty() || waiting_batches_.back().queries.size() == kMaxBatchQueryCount)
    waiting_batches_.emplace_back();
  Batch& batch = waiting_batches_.back();
  const size_t index = std::ranges::find(batch.queries, query) - batch.queries.begin();
  if (index == batch.queries.size()) batch.queries.push_back(std::move(query));
  batch.calls.emplace_back(index, std::move(on_done));
  start_round_trip();
}

void ClaimChecker::start_round_trip() {
  if (has_round_trip_ || waiting_batches_.empty()) return;
  has_round_trip_ = true;
  ++round_trip_count_;
  const auto batch = std::make_shared<Batch>(std::move(waiting_batches_.front()));
  waiting_batches_.pop_front();
  batch->claimants.resize(batch->queries.size());
  const uint64_t number = coordinator_.begin_operation();
  auto finish_round_trip = [this, batch, number](const Coverage& coverage) {
    coordinator_.end_operation(number);
    const RangeSet answering_nodes = find_answering_nodes(coverage);
    for (const auto& [index, on_done] : batch->calls) on_done(answering_nodes - batch->claimants[index]);
    has_round_trip_ = false;
    start_round_trip();
  };
  coordinator_.start_exchange(
      {.operation_number = number,
       .body = ClaimCheckOperation{std::move(batch->queries)},
       .targets = coordinator_.get_roster().get_nodes(),
       .deadlines = coordinator_.compute_deadlines(kCheckTimeout, /*skips_stragglers=*/true),
       .on_state = std::bind_front(&Batch::add_matches, batch),
       .on_done = std::move(finish_round_trip)});
}

Status ClaimChecker::Batch::add_matches(std::string_view state) {
  return catch_decode_error([&]() -> Status {
    for (ByteReader reader(state); reader.get_remaining_size() > 0;) {
      ClaimMatches matches;
      reader.read(matches);
      if (!RangeSet::from_range(0, claimants.size()).includes(matches.query_indexes))
        throw DecodeError("a match of an unknown query");
      matches.query_indexes.for_each([&](uint64_t index) { claimants[index].insert(matches.node); });
    }
    return {};
  });
}

}  // namespace tgfs
