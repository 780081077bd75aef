#include "protocol/front_end/pruned_exchange.h"

#include "protocol/front_end/coverage_union.h"

namespace tgfs {
namespace {

struct PrunedExchange : std::enable_shared_from_this<PrunedExchange> {
  PrunedExchange(Coordinator& own_coordinator, Exchange exchange, PruningHandlers own_handlers)
      : coordinator(own_coordinator), open(std::move(exchange)), handlers(std::move(own_handlers)) {}

  void ask_nodes(const RangeSet& nodes) {
    if (nodes.empty()) return;
    Exchange exchange = open;
    exchange.targets = nodes;
    unasked_nodes -= nodes;
    if (auto& first_read = std::get<OpenOperation>(exchange.body).first_read)
      first_read->time_limit -= coordinator.get_time() - start_time;
    exchange.on_done = [self = shared_from_this()](Coverage part) {
      add_coverage(self->coverage, std::move(part), self->open.targets);
      --self->pending_count;
      self->continue_open();
    };
    ++pending_count;
    coordinator.start_exchange(std::move(exchange));
  }

  void finish_check(const RangeSet& cleared_nodes) {
    if (!std::exchange(is_checking, false)) return;
    ask_nodes(unasked_nodes - cleared_nodes);
    continue_open();
  }

  void ask_all_nodes() {
    is_checking = false;
    ask_nodes(RangeSet(unasked_nodes));
    continue_open();
  }

  // Invariant: a rank is absent only by the response of every node, so a new one is found at once.
  void continue_open() {
    if (pending_count > 0) return;
    if (!unasked_nodes.empty() && !coverage.violation && !handlers.has_all_ranks()) return ask_all_nodes();
    if (is_checking) return;
    coordinator.cancel_timer(timer);
    if (!unasked_nodes.empty()) handlers.on_pruned(unasked_nodes);
    // A pending check keeps this object, but not what the handlers hold.
    handlers = {};
    std::exchange(open, {}).on_done(std::move(coverage));
  }

  Coordinator& coordinator;
  Exchange open;
  PruningHandlers handlers;
  RangeSet unasked_nodes = open.targets;
  TimePoint start_time = coordinator.get_time();
  Coverage coverage;
  size_t pending_count = 0;
  bool is_checking = false;
  Coordinator::TimerId timer;
};

}  // namespace

void start_pruned_exchange(Coordinator& coordinator, JobLocator& locator, const JobLocation& location,
                           Exchange open, PruningHandlers handlers) {
  const auto pruned = std::make_shared<PrunedExchange>(coordinator, std::move(open), std::move(handlers));
  const TimePoint now = pruned->start_time;
  pruned->timer = coordinator.start_timer(now + (pruned->open.deadlines.end - now) / 3,
                                          [pruned] { pruned->ask_all_nodes(); });
  pruned->is_checking = location.check.has_value();
  pruned->ask_nodes(location.nodes);
  if (location.check)
    locator.get_checker().check_claims(*location.check,
                                       std::bind_front(&PrunedExchange::finish_check, pruned));
}

}  // namespace tgfs
