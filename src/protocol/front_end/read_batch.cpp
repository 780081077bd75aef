#include "protocol/front_end/read_batch.h"

#include "protocol/front_end/coverage_union.h"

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

// Returns the nodes on which `part` has all the members that `whole` has.
RangeSet find_whole_nodes(const Membership& part, const Membership& whole) {
  RangeSet partial_nodes;
  for (const auto& [node, selection] : part.selections) {
    const Range own = part.table.get_indexes({node, node + 1});
    const Range all = whole.table.get_indexes({node, node + 1});
    if (own.end - own.begin != all.end - all.begin) partial_nodes.insert(node);
  }
  return part.nodes - partial_nodes;
}

// Returns the fewest disjoint sets of which each of `sets` is a union.
std::vector<RangeSet> split_into_segments(std::span<const RangeSet> sets) {
  std::vector<RangeSet> segments;
  RangeSet covered;
  for (const RangeSet& set : sets) {
    for (size_t index = segments.size(); index-- > 0;) {
      RangeSet common = segments[index] & set;
      if (common.empty() || common == segments[index]) continue;
      segments[index] -= common;
      segments.push_back(std::move(common));
    }
    if (RangeSet rest = set - covered; !rest.empty()) segments.push_back(std::move(rest));
    covered |= set;
  }
  return segments;
}

std::vector<Failure> select_failures(std::span<const Failure> failures, const RangeSet& nodes) {
  std::vector<Failure> selected;
  for (const Failure& failure : failures) {
    RangeSet members;
    for (const Range& range : nodes.get_ranges())
      members.insert_range(pack_member_id({static_cast<NodeId>(range.begin)}),
                           pack_member_id({static_cast<NodeId>(range.end)}));
    Failure part{failure.outcome, failure.error, failure.nodes & nodes, failure.members & members};
    if (!part.nodes.empty() || !part.members.empty()) selected.push_back(std::move(part));
  }
  return selected;
}

// Its exchanges, timers and reads own it.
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

  void send_requests(std::function<void()> on_replies) {
    on_replies_ = std::move(on_replies);
    const ReadParameters& first = reads_.front().parameters;
    std::vector<RangeSet> segments{membership_.nodes};
    // Relays merge only the states of one exchange, so each read is then the merge of some segments.
    if (!first.filter->can_select_members()) {
      for (const BatchedRead& read : reads_)
        whole_nodes_.push_back(find_whole_nodes(*read.parameters.membership, membership_));
      segments = split_into_segments(whole_nodes_);
      if (segments.empty()) segments.emplace_back();
    }
    pending_exchange_count_ = segments.size();
    for (RangeSet& nodes : segments) ask_nodes(std::move(nodes));
    const TimePoint now = coordinator_.get_time();
    schedule_straggler_check(now + (first.deadlines.end - now) / 4, membership_.nodes.size());
  }

 private:
  void ask_nodes(RangeSet nodes) {
    const ReadParameters& first = reads_.front().parameters;
    const auto self = shared_from_this();
    NodeArguments selections;
    std::ranges::copy_if(membership_.selections, std::back_inserter(selections),
                         [&nodes](const auto& selection) { return nodes.contains(selection.first); });
    exchanges_.push_back(
        coordinator_.start_exchange({.operation_number = number_,
                                     .body = first.operation,
                                     .targets = std::move(nodes),
                                     .arguments = std::move(selections),
                                     .deadlines = first.deadlines,
                                     .on_covered_state = std::bind_front(&ReadBatch::add_state, self),
                                     .on_done = std::bind_front(&ReadBatch::finish_exchange, self)}));
  }

  Status add_state(const RangeSet& nodes, std::string_view state) {
    return memory_.grow(state.size()).map([&] { states_.emplace_back(nodes, state); });
  }

  // Invariant: a stuck member costs only the reads that select it. So the batch does not await the last
  // nodes, which each read then asks for its own members.
  void schedule_straggler_check(TimePoint end_time, uint64_t awaited_count) {
    const TimePoint time = std::min(end_time, coordinator_.get_time() + kStragglerCheckInterval);
    straggler_timer_ = coordinator_.start_timer(time, [this, end_time, awaited_count] {
      const auto self = shared_from_this();
      uint64_t count = 0;
      for (const GatherId id : exchanges_) {
        if (const auto progress = coordinator_.find_exchange(id)) count += progress->awaited_nodes.size();
      }
      const bool has_stalled =
          count == awaited_count && count <= 1 + membership_.nodes.size() / kStragglerDivisor;
      if (!has_stalled && coordinator_.get_time() < end_time)
        return schedule_straggler_check(end_time, count);
      for (const GatherId id : exchanges_) coordinator_.finish_exchange(id);
    });
  }

  void finish_exchange(Coverage coverage) {
    add_coverage(coverage_, std::move(coverage), membership_.nodes);
    if (--pending_exchange_count_ > 0) return;
    coordinator_.cancel_timer(straggler_timer_);
    std::exchange(on_replies_, nullptr)();
    if (coverage_.violation) states_.clear();
    for (const Failure& failure : coverage_.failures) {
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
    read.complete_read(
        whole_nodes_.empty() ? select_results(read.parameters) : select_segments(whole_nodes_[index]),
        [self] {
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

  // The read has the same members there, and so the same failures.
  std::vector<PartialResult> select_segments(const RangeSet& nodes) const {
    std::vector<PartialResult> results;
    for (const auto& [covered, state] : states_) {
      if (nodes.includes(covered))
        results.push_back(
            {.covered = covered, .failures = select_failures(coverage_.failures, covered), .state = state});
    }
    return results;
  }

  // A failure may be due to the members of other reads, so each read asks such a node itself.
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
  std::vector<RangeSet> whole_nodes_;  // By read. Empty if the filter can select members.
  std::vector<GatherId> exchanges_;
  size_t pending_exchange_count_ = 0;
  std::function<void()> on_replies_;
  Coverage coverage_;
  Coordinator::TimerId straggler_timer_;
  std::vector<std::pair<RangeSet, std::string>> states_;
  RangeSet failed_nodes_;
};

}  // namespace

void start_read_batch(Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget,
                      std::vector<BatchedRead> reads, std::function<void()> on_replies) {
  std::make_shared<ReadBatch>(coordinator, budget, std::move(reads))->send_requests(std::move(on_replies));
}

}  // namespace tgfs
