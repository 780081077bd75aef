#include "protocol/front_end/split_open.h"

#include "protocol/front_end/coverage_union.h"
#include "protocol/front_end/missing_nodes.h"

namespace tgfs {
namespace {

// The share of the timeout that a node has at least for the open, and for which it awaits the others' names.
constexpr int kTimeoutDivisor = 16;

// Invariant: a late node is awaited as long as in any other open, and takes no time from the others. So the
// nodes get the open in several exchanges, each for those that have listed their names since the last.
class SplitOpen : public std::enable_shared_from_this<SplitOpen> {
 public:
  SplitOpen(Coordinator& coordinator, SelectorSplitter splitter, Exchange open)
      : coordinator_(coordinator),
        splitter_(std::move(splitter)),
        on_done_(std::exchange(open.on_done, nullptr)),
        open_(std::move(open)),
        interval_(open_.deadlines.timeout / kTimeoutDivisor),
        query_number_(coordinator.begin_operation()) {}

  void send_query() {
    const auto self = shared_from_this();
    coordinator_.add_group(query_number_);  // A node fails an open whose group is not in the session state.
    Deadlines deadlines = open_.deadlines;
    deadlines.end = deadlines.node - interval_;
    deadlines.node = deadlines.end - (open_.deadlines.end - open_.deadlines.node);
    query_ = coordinator_.start_exchange(
        {.operation_number = query_number_,
         .body = OpenOperation{.path = splitter_.format_candidate_path(),
                               .memory_use = std::get<OpenOperation>(open_.body).memory_use,
                               .lists_names_only = true},
         .targets = open_.targets,
         .deadlines = deadlines,
         .on_covered_state = std::bind_front(&SplitOpen::add_candidates, self),
         .on_done = std::bind_front(&SplitOpen::finish_query, self)});
    schedule_open();
  }

 private:
  Status add_candidates(const RangeSet& nodes, std::string_view state) {
    return splitter_.add_candidates(state).map([&] { listed_nodes_ |= nodes; });
  }

  void schedule_open() {
    timer_ = coordinator_.start_timer(coordinator_.get_time() + interval_, [this] {
      const std::optional<ExchangeProgress> progress = coordinator_.find_exchange(query_);
      if (!progress) return;
      RangeSet nodes = listed_nodes_;
      for (const Failure& failure : progress->failures) nodes -= failure.nodes;
      open_nodes(nodes);
      schedule_open();
    });
  }

  void finish_query(const Coverage& coverage) {
    coordinator_.cancel_timer(timer_);
    coordinator_.end_operation(query_number_);
    coordinator_.remove_group(query_number_);
    open_nodes(find_answering_nodes(coverage));
    finish_exchange({.failures = coverage.failures, .violation = coverage.violation});
  }

  void open_nodes(const RangeSet& nodes) {
    Exchange open = open_;
    open.targets = nodes - opened_nodes_;
    if (open.targets.empty()) return;
    opened_nodes_ |= nodes;
    std::get<OpenOperation>(open.body).path = splitter_.format_default_path();
    open.arguments = splitter_.take_node_paths(open.targets);
    open.on_done = std::bind_front(&SplitOpen::finish_exchange, shared_from_this());
    ++pending_exchange_count_;
    coordinator_.start_exchange(std::move(open));
  }

  void finish_exchange(Coverage coverage) {
    add_coverage(coverage_, std::move(coverage), open_.targets);
    if (--pending_exchange_count_ == 0) on_done_(std::move(coverage_));
  }

  Coordinator& coordinator_;
  SelectorSplitter splitter_;
  std::function<void(Coverage)> on_done_;
  const Exchange open_;
  const Duration interval_;
  const uint64_t query_number_;
  GatherId query_ = 0;
  Coordinator::TimerId timer_;  // Runs only while the query does, which keeps this object.
  RangeSet listed_nodes_;
  RangeSet opened_nodes_;
  size_t pending_exchange_count_ = 1;
  Coverage coverage_;
};

}  // namespace

void start_split_open(Coordinator& coordinator, SelectorSplitter splitter, Exchange open) {
  std::make_shared<SplitOpen>(coordinator, std::move(splitter), std::move(open))->send_query();
}

}  // namespace tgfs
