#include "protocol/front_end/read_preview.h"

namespace tgfs {

ReadPreview::ReadPreview(Coordinator& coordinator, ReadResources& resources, Parameters parameters)
    : coordinator_(coordinator),
      parameters_(std::move(parameters)),
      number_(coordinator.begin_operation()),
      state_memory_(resources.budget, MemoryUse::kRead),
      content_memory_(resources.budget, MemoryUse::kRead),
      collector_(parameters_.filter->create_collector(parameters_.membership->table, parameters_.max_bytes)) {
  fetcher_.emplace(
      coordinator, resources, *collector_,
      ContentFetcher::Parameters{number_, parameters_.deadlines, parameters_.max_bytes, parameters_.format},
      [this] { fetch_contents(); });
  for (const Range& range : parameters_.nodes.get_ranges()) {
    for (uint64_t node = range.begin; node < range.end; ++node) ask_node(static_cast<NodeId>(node));
  }
}

// Relays merge the states of one exchange, and the read may need only those of some nodes.
void ReadPreview::ask_node(NodeId node) {
  const auto state = std::make_shared<std::optional<std::string>>();
  auto store_result = [this, node, state](Coverage coverage) {
    exchanges_.erase(node);
    const bool has_failed =
        std::ranges::any_of(coverage.failures, [](const Failure& failure) { return !failure.nodes.empty(); });
    if (*state && !has_failed && !coverage.violation && state_memory_.grow((*state)->size()) &&
        collector_->add_state(**state)) {
      results_.push_back({.covered = coverage.covered,
                          .failures = std::move(coverage.failures),
                          .state = std::move(*state)});
      fetcher_->admit_new_contents(/*may_omit=*/true);
    }
    fetch_contents();
  };
  exchanges_[node] = coordinator_.start_exchange({.operation_number = number_,
                                                  .body = parameters_.operation,
                                                  .targets = RangeSet::from_value(node),
                                                  .deadlines = parameters_.deadlines,
                                                  .on_state =
                                                      [state](std::string_view bytes) {
                                                        *state = bytes;
                                                        return Status();
                                                      },
                                                  .on_done = std::move(store_result)});
}

void ReadPreview::fetch_contents() {
  fetcher_->admit_further_contents();
  // The read itself needs the rest of the budget.
  const uint64_t size = collector_->count_overhead_bytes() + fetcher_->get_admitted_bytes();
  const bool has_memory =
      size <= content_memory_.get_budget()->get_limit_bytes() / 4 && content_memory_.resize(size);
  if (has_memory) fetcher_->send_batches();
  if (has_memory && (!exchanges_.empty() || !fetcher_->is_idle())) return;
  // The fetcher may be on the call stack.
  coordinator_.cancel_timer(end_timer_);
  end_timer_ = coordinator_.start_timer(coordinator_.get_time(), [this] { end_operation(); });
}

void ReadPreview::end_operation() {
  if (!fetcher_) return;
  coordinator_.cancel_timer(end_timer_);
  for (const auto& [node, id] : std::exchange(exchanges_, {})) coordinator_.cancel_exchange(id);
  fetcher_->cancel_batches();
  fetcher_.reset();
  collector_.reset();
  content_memory_.force_size(0);
  coordinator_.end_operation(number_);
}

std::vector<PartialResult> ReadPreview::take_results() {
  end_operation();
  return std::exchange(results_, {});
}

}  // namespace tgfs
