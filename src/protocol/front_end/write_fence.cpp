#include "protocol/front_end/write_fence.h"

namespace tgfs {

// Probes the targets that are not fenced, and sends the write in batches as they respond. Its exchanges own
// it.
class WriteFence::FencedWrite : public std::enable_shared_from_this<FencedWrite> {
 public:
  FencedWrite(WriteFence& fence, Exchange write)
      : fence_(fence),
        coordinator_(fence.coordinator_),
        term_(fence.term_),
        write_(std::move(write)),
        on_done_(std::exchange(write_.on_done, nullptr)) {}

  void start_probe(RangeSet unfenced_nodes) {
    const auto self = shared_from_this();
    coverage_.skipped = unfenced_nodes;
    ready_nodes_ = write_.targets - unfenced_nodes;
    send_batch();
    probe_ =
        coordinator_.start_exchange({.operation_number = probe_number_,
                                     .body = LookupOperation{},
                                     .targets = std::move(unfenced_nodes),
                                     .deadlines = write_.deadlines,
                                     .on_covered_state = std::bind_front(&FencedWrite::add_responses, self),
                                     .on_done = std::bind_front(&FencedWrite::finish_probe, self)});
  }

 private:
  Status add_responses(RangeSet nodes, std::string_view /*state*/) {
    // A relay that refuses the probe covers nodes that have not seen it.
    const ExchangeProgress progress = coordinator_.find_exchange(probe_).value();
    for (const Failure& failure : progress.failures) nodes -= failure.nodes;
    if (term_ == fence_.term_) fence_.fenced_nodes_ |= nodes;
    // Each batch holds a copy of the data.
    if (ready_nodes_.empty()) {
      coordinator_.start_timer(coordinator_.get_time() + coordinator_.get_timing().get_tick_interval(),
                               std::bind_front(&FencedWrite::send_batch, shared_from_this()));
    }
    ready_nodes_ |= nodes;
    return {};
  }

  void finish_probe(const Coverage& /*coverage*/) {
    coordinator_.end_operation(probe_number_);
    send_batch();
    add_coverage({});
  }

  void send_batch() {
    if (ready_nodes_.empty()) return;
    Exchange batch = write_;
    batch.targets = std::exchange(ready_nodes_, {});
    batch.on_done = std::bind_front(&FencedWrite::add_coverage, shared_from_this());
    coverage_.skipped -= batch.targets;
    ++exchange_count_;
    coordinator_.start_exchange(std::move(batch));
  }

  void add_coverage(Coverage coverage) {
    coverage_.covered |= coverage.covered;
    coverage_.unreachable |= coverage.unreachable;
    coverage_.skipped |= coverage.skipped;
    for (Failure& failure : coverage.failures) add_failure(coverage_.failures, std::move(failure));
    if (coverage.violation) coverage_.violation = coverage.violation;
    if (--exchange_count_ > 0) return;
    std::exchange(on_done_, nullptr)(
        coverage_.violation ? make_violated_coverage(write_.targets, *coverage_.violation) : coverage_);
  }

  WriteFence& fence_;
  Coordinator& coordinator_;
  const uint64_t term_;
  Exchange write_;
  std::function<void(Coverage)> on_done_;
  const uint64_t probe_number_ = coordinator_.begin_operation();
  GatherId probe_ = 0;
  RangeSet ready_nodes_;  // The targets of the next batch.
  Coverage coverage_;
  size_t exchange_count_ = 1;  // The pending batches and the probe.
};

void WriteFence::start_exchange(Exchange exchange) {
  const uint64_t term = get_term(coordinator_.get_session().epoch);
  if (std::exchange(term_, term) != term) fenced_nodes_ = {};
  // The first term has no predecessor on another host. A failed node gets no request anyway.
  RangeSet unfenced_nodes =
      term == 0 ? RangeSet()
                : exchange.targets - fenced_nodes_ - coordinator_.get_roster().get_failed_daemons();
  if (unfenced_nodes.empty()) return void(coordinator_.start_exchange(std::move(exchange)));
  std::make_shared<FencedWrite>(*this, std::move(exchange))->start_probe(std::move(unfenced_nodes));
}

}  // namespace tgfs
