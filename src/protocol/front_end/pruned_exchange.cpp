#include "protocol/front_end/pruned_exchange.h"

#include "protocol/front_end/coverage_union.h"

namespace tgfs {
namespace {

struct PrunedExchange {
  Coordinator& coordinator;
  Exchange open;  // Its targets are those that have not been asked.
  RangeSet all_targets;
  TimePoint start_time;
  Coverage coverage;
  size_t pending_count = 0;
  Coordinator::TimerId timer;
  std::function<bool()> is_sufficient;
};

void ask_nodes(const std::shared_ptr<PrunedExchange>& pruned, RangeSet nodes) {
  Exchange exchange = pruned->open;
  pruned->open.targets -= nodes;
  exchange.targets = std::move(nodes);
  if (auto& first_read = std::get<OpenOperation>(exchange.body).first_read)
    first_read->budget -= pruned->coordinator.get_time() - pruned->start_time;
  exchange.on_done = [pruned](Coverage part) {
    pruned->coordinator.cancel_timer(pruned->timer);
    add_coverage(pruned->coverage, std::move(part), pruned->all_targets);
    if (--pruned->pending_count > 0) return;
    if (!pruned->open.targets.empty() && !pruned->coverage.violation && !pruned->is_sufficient())
      return ask_nodes(pruned, pruned->open.targets);
    pruned->open.on_done(std::move(pruned->coverage));
  };
  ++pruned->pending_count;
  pruned->coordinator.start_exchange(std::move(exchange));
}

}  // namespace

void start_pruned_exchange(Coordinator& coordinator, Exchange open, const RangeSet& first_nodes,
                           std::function<bool()> is_sufficient) {
  const TimePoint now = coordinator.get_time();
  const auto pruned =
      std::make_shared<PrunedExchange>(PrunedExchange{.coordinator = coordinator,
                                                      .open = std::move(open),
                                                      .start_time = now,
                                                      .is_sufficient = std::move(is_sufficient)});
  pruned->all_targets = pruned->open.targets;
  pruned->timer = coordinator.start_timer(now + (pruned->open.deadlines.end - now) / 3,
                                          [pruned] { ask_nodes(pruned, pruned->open.targets); });
  ask_nodes(pruned, first_nodes);
}

}  // namespace tgfs
