#include "protocol/front_end/read_batch.h"

namespace tgfs {
namespace {

constexpr Duration kStragglerCheckInterval = std::chrono::milliseconds(50);
constexpr uint64_t kStragglerDivisor = 16;

// Returns the position in `values` of each element of `subset`.
RangeSet find_positions(const RangeSet& values, const RangeSet& subset) {
  RangeSet positions;
  auto range = values.get_ranges().begin();
  uint64_t offset = 0;
  for (const Range& part : subset.get_ranges()) {
    for (; range->end < part.end; ++range) offset += range->end - range->begin;
    positions.insert_range(offset + part.begin - range->begin, offset + part.end - range->begin);
  }
  return positions;
}

// Its exchange, timers and reads own it.
class ReadBatch : public std::enable_shared_from_this<ReadBatch> {
 public:
  ReadBatch(Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget,
            std::vector<BatchedRead> reads)
      : coordinator_(coordinator),
        reads_(std::move(reads)),
        pending_read_count_(reads_.size()),
        memory_(budget, MemoryUse::kRead),
        number_(coordinator.begin_operation()) {
    for (const BatchedRead& read : reads_) source_indexes_ |= read.parameters.membership->source_indexes;
    membership_ = select_indexes(*reads_.front().parameters.membership->source, source_indexes_);
  }

  void send_request(std::function<void()> on_replies) {
    const ReadParameters& first = reads_.front().parameters;
    const auto self = shared_from_this();
    exchange_ = coordinator_.start_exchange(
        {.operation_number = number_,
         .body = first.operation,
         .targets = membership_.nodes,
         .arguments = membership_.selections,
         .deadlines = first.deadlines,
         .on_covered_state = std::bind_front(&ReadBatch::add_state, self),
         .on_done = [self, on_replies = std::move(on_replies)](const Coverage& coverage) {
           on_replies();
           self->set_coverage(coverage);
         }});
    const TimePoint now = coordinator_.get_time();
    schedule_straggler_check(now + (first.deadlines.end - now) / 4, membership_.nodes.size());
  }

 private:
  Status add_state(const RangeSet& nodes, std::string_view state) {
    return memory_.grow(state.size()).map([&] { states_.emplace_back(nodes, state); });
  }

  // Invariant: a stuck member costs only the reads that select it. So the batch does not await the last
  // nodes, which each read then asks for its own members.
  void schedule_straggler_check(TimePoint end_time, uint64_t awaited_count) {
    const TimePoint time = std::min(end_time, coordinator_.get_time() + kStragglerCheckInterval);
    straggler_timer_ = coordinator_.start_timer(time, [this, end_time, awaited_count] {
      const uint64_t count = coordinator_.find_exchange(exchange_).value().awaited_nodes.size();
      const bool has_stalled =
          count == awaited_count && count <= 1 + membership_.nodes.size() / kStragglerDivisor;
      if (has_stalled || coordinator_.get_time() >= end_time) return coordinator_.finish_exchange(exchange_);
      schedule_straggler_check(end_time, count);
    });
  }

  // A failure may be due to the members of other reads, so each read asks such a node itself.
  void set_coverage(const Coverage& coverage) {
    coordinator_.cancel_timer(straggler_timer_);
    for (const Failure& failure : coverage.failures) {
      failed_nodes_ |= failure.nodes;
      for (const Range& range : failure.members.get_ranges())
        failed_nodes_.insert_range(unpack_member_id(range.begin).node,
                                   unpack_member_id(range.end - 1).node + 1);
    }
    start_next_read(0);
  }

  // The event loop takes other calls between two reads.
  void start_next_read(size_t index) {
    const auto self = shared_from_this();
    const BatchedRead read = std::move(reads_[index]);
    read.complete_read(select_results(read.parameters), [self] {
      if (--self->pending_read_count_ == 0) self->coordinator_.end_operation(self->number_);
    });
    if (index + 1 < reads_.size()) {
      coordinator_.start_timer(coordinator_.get_time(), [self, index] { self->start_next_read(index + 1); });
    } else {
      states_ = {};
      memory_.force_size(0);
      memory_.shrink_to_fit();
    }
  }

  std::vector<PartialResult> select_results(const ReadParameters& read) const {
    const RangeSet indexes = find_positions(source_indexes_, read.membership->source_indexes);
    std::vector<PartialResult> results;
    for (const auto& [covered, state] : states_) {
      RangeSet nodes = (covered & read.membership->nodes) - failed_nodes_;
      if (nodes.empty()) continue;
      if (auto selected = read.filter->select_members(state, {membership_.table, nodes, indexes}))
        results.push_back({.covered = std::move(nodes), .state = std::move(*selected)});
    }
    return results;
  }

  Coordinator& coordinator_;
  std::vector<BatchedRead> reads_;
  size_t pending_read_count_;
  MemoryReservation memory_;  // Counts `states_`.
  uint64_t number_;
  RangeSet source_indexes_;
  Membership membership_;
  GatherId exchange_ = 0;
  Coordinator::TimerId straggler_timer_;
  std::vector<std::pair<RangeSet, std::string>> states_;
  RangeSet failed_nodes_;
};

}  // namespace

void start_read_batch(Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget,
                      std::vector<BatchedRead> reads, std::function<void()> on_replies) {
  std::make_shared<ReadBatch>(coordinator, budget, std::move(reads))->send_request(std::move(on_replies));
}

}  // namespace tgfs
