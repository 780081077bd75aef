#include "protocol/front_end/write_fence.h"

#include <algorithm>
#include <set>

namespace tgfs {

// Sends the write in batches, as its targets become ready, and renews its expiry.
class WriteFence::FencedWrite : public std::enable_shared_from_this<FencedWrite> {
 public:
  FencedWrite(WriteFence& fence, Exchange write, WriteCall call)
      : fence_(fence),
        coordinator_(fence.coordinator_),
        write_(std::move(write)),
        call_(std::move(call)),
        on_done_(std::exchange(write_.on_done, nullptr)),
        is_recovery_(std::get<WriteOperation>(write_.body).tag.is_recovery),
        coverage_{.skipped = write_.targets},
        ready_nodes_(write_.targets) {}

  void start_write(RangeSet unfenced_nodes) {
    if (!unfenced_nodes.empty()) start_probe(std::move(unfenced_nodes));
    send_batch();
    schedule_step(exchanges_.empty() && ready_nodes_.empty() ? Duration() : get_step_interval());
  }

  // Takes the write off the list of pending operations if it may have returned, unless `later` must wait for
  // it. Returns those of `nodes` that must not get `later` yet.
  RangeSet fence_write(const FencedWrite& later, const RangeSet& nodes) {
    const bool must_wait = call_.file_scope && later.call_.file_scope && has_caller_left() &&
                           call_.file_scope->may_overlap(*later.call_.file_scope);
    // A link can give a file another name, which matters at least on the same node.
    if (!has_ended_ && (should_end() || (has_caller_left() && later.call_.file_scope && !must_wait))) {
      coordinator_.end_operation(write_.operation_number);
      has_ended_ = true;
      schedule_step({});
    }
    if (coordinator_.get_time() >= expiry_ || unconfirmed_nodes_.empty()) return {};
    if (must_wait) return nodes;
    const Roster& roster = coordinator_.get_roster();
    if (roster.get_plan_number() == plan_number_) return {};
    return roster.find_replaced_daemons(unconfirmed_nodes_ & nodes, plan_number_);
  }

 private:
  TimePoint get_caller_expiry() const { return call_.caller_expiry ? *call_.caller_expiry : kNever; }
  bool has_caller_left() const {
    return coordinator_.get_time() >= std::min(get_caller_expiry(), write_.deadlines.end);
  }
  // The nodes' replies end the wait for a write of files sooner than its expiry does.
  bool should_end() const {
    return has_caller_left() && (!call_.file_scope || coordinator_.get_time() >= expiry_);
  }
  TimePoint compute_expiry() const {
    return std::min(
        {write_.deadlines.end, get_caller_expiry(), coordinator_.get_time() + kMaxExpiryDistance});
  }

  void start_probe(RangeSet nodes) {
    ready_nodes_ -= nodes;
    const uint64_t number = coordinator_.begin_operation();
    probe_ =
        start_exchange({.operation_number = number,
                        .body = LookupOperation{},
                        .targets = std::move(nodes),
                        .deadlines = write_.deadlines,
                        .on_covered_state = std::bind_front(&FencedWrite::add_responses, this)},
                       [this, number](const Coverage& /*coverage*/) { coordinator_.end_operation(number); });
  }

  Status add_responses(RangeSet nodes, std::string_view /*state*/) {
    // A relay that refuses the probe covers nodes that have not seen it.
    const ExchangeProgress progress = coordinator_.find_exchange(probe_).value();
    for (const Failure& failure : progress.failures) nodes -= failure.nodes;
    if (term_ == fence_.term_) fence_.fenced_nodes_ |= nodes;
    // Each batch holds a copy of the data.
    if (ready_nodes_.empty()) schedule_step(coordinator_.get_timing().get_tick_interval());
    ready_nodes_ |= nodes;
    return {};
  }

  GatherId start_exchange(Exchange exchange, std::function<void(Coverage)> on_done) {
    const auto id = std::make_shared<GatherId>();
    exchange.on_done = [this, id, on_done = std::move(on_done)](Coverage coverage) {
      exchanges_.erase(*id);
      on_done(std::move(coverage));
      if (exchanges_.empty() && !has_ended_) run_step();
    };
    exchanges_.insert(*id = coordinator_.start_exchange(std::move(exchange)));
    return *id;
  }

  void send_batch() {
    if (has_ended_ || has_caller_left()) ready_nodes_ = {};
    if (ready_nodes_.empty()) return;
    RangeSet targets = ready_nodes_ - fence_.find_blocked_nodes(*this, ready_nodes_);
    if (targets.empty()) return;
    ready_nodes_ -= targets;
    coverage_.skipped -= targets;
    if (unconfirmed_nodes_.empty()) plan_number_ = coordinator_.get_roster().get_plan_number();
    unconfirmed_nodes_ |= targets;
    renew_expiry();
    const bool is_last = coverage_.skipped.empty();
    start_exchange({.operation_number = write_.operation_number,
                    .body = is_last ? std::move(write_.body) : OperationBody(write_.body),
                    .targets = std::move(targets),
                    .arguments = write_.arguments,
                    .deadlines = write_.deadlines,
                    .expiry = expiry_.time_since_epoch()},
                   std::bind_front(&FencedWrite::add_coverage, this));
  }

  // A renewal for stragglers alone would only prolong the wait after they have been given up.
  bool awaits_responsive_node() const {
    return std::ranges::any_of(
        exchanges_, [this](GatherId id) { return id != probe_ && !coordinator_.awaits_only_stragglers(id); });
  }

  void renew_expiry() {
    const TimePoint expiry = compute_expiry();
    if (expiry <= expiry_) return;
    expiry_ = expiry;
    RangeSet nodes;
    for (const GatherId id : exchanges_) {
      if (id != probe_) nodes |= coordinator_.find_exchange(id).value().awaited_nodes;
    }
    if (nodes.empty()) return;
    coordinator_.cancel_exchange(renewal_);
    renewal_ = coordinator_.start_exchange({.operation_number = write_.operation_number,
                                            .body = RenewalOperation{},
                                            .targets = std::move(nodes),
                                            .deadlines = coordinator_.compute_deadlines(kMaxExpiryDistance),
                                            .on_done = [](const Coverage& /*coverage*/) {},
                                            .expiry = expiry_.time_since_epoch()});
  }

  void add_coverage(Coverage coverage) {
    RangeSet confirmed_nodes = coverage.covered | coverage.skipped;
    for (Failure& failure : coverage.failures) {
      // A relay that refuses a request covers nodes that another attempt may reach.
      if (failure.outcome != Outcome::kFailed && !is_recovery_) confirmed_nodes -= failure.nodes;
      add_failure(coverage_.failures, std::move(failure));
    }
    unconfirmed_nodes_ -= confirmed_nodes;
    coverage_.covered |= coverage.covered;
    coverage_.unreachable |= coverage.unreachable;
    coverage_.skipped |= coverage.skipped;
    if (coverage.violation) coverage_.violation = coverage.violation;
  }

  // A node server that refuses connections has exited.
  void remove_exited_nodes() {
    RangeSet exited_nodes;
    unconfirmed_nodes_.for_each([&](uint64_t node) {
      if (coordinator_.get_roster().get_entries()[node].health == Health::kDown) exited_nodes.insert(node);
    });
    unconfirmed_nodes_ -= exited_nodes;
  }

  Duration get_step_interval() const {
    const Duration tick_interval = coordinator_.get_timing().get_tick_interval();
    if (!ready_nodes_.empty()) return tick_interval;
    const Duration remaining_time = std::max(expiry_ - coordinator_.get_time(), Duration());
    if (has_ended_) return std::min(tick_interval, remaining_time);
    return expiry_ >= write_.deadlines.end ? kMaxExpiryDistance : std::max(tick_interval, remaining_time / 8);
  }

  void schedule_step(Duration delay) {
    coordinator_.cancel_timer(timer_);
    const TimePoint now = coordinator_.get_time();
    timer_ = coordinator_.start_timer(std::min(now + delay, std::max(write_.deadlines.end, now)),
                                      [this] { run_step(); });
  }

  void run_step() {
    const auto self = shared_from_this();
    send_batch();
    if (!has_ended_ && !should_end() && (!exchanges_.empty() || !ready_nodes_.empty())) {
      if (!has_caller_left() && awaits_responsive_node()) renew_expiry();
      return schedule_step(get_step_interval());
    }
    // Invariant: the write leaves the pending set before its caller learns the outcome. Every later request
    // then makes a node refuse a delayed copy of it.
    if (!std::exchange(has_ended_, true)) coordinator_.end_operation(write_.operation_number);
    ready_nodes_ = {};
    write_.body = {};
    coordinator_.cancel_exchange(renewal_);
    while (!exchanges_.empty()) coordinator_.finish_exchange(*exchanges_.begin());
    remove_exited_nodes();
    const bool may_still_start = !unconfirmed_nodes_.empty() && coordinator_.get_time() < expiry_;
    if (may_still_start) {
      schedule_step(get_step_interval());
    } else {
      coordinator_.cancel_timer(timer_);
      fence_.writes_.remove(self);
    }
    if (call_.on_transit_end) std::exchange(call_.on_transit_end, nullptr)();
    if (!on_done_ || (may_still_start && call_.file_scope)) return;
    std::exchange(on_done_, nullptr)(
        coverage_.violation ? make_violated_coverage(write_.targets, *coverage_.violation) : coverage_);
  }

  WriteFence& fence_;
  Coordinator& coordinator_;
  const uint64_t term_ = fence_.term_;
  Exchange write_;
  WriteCall call_;
  std::function<void(Coverage)> on_done_;  // Empty once called.
  const bool is_recovery_;
  Coverage coverage_;
  RangeSet ready_nodes_;        // They have confirmed the term, and have not been sent the write.
  RangeSet unconfirmed_nodes_;  // They have been sent the write, and may start a part of it until `expiry_`.
  uint32_t plan_number_ = 0;    // No later than that of their batches.
  TimePoint expiry_;            // The latest that any request has had.
  std::set<GatherId> exchanges_;  // The pending batches and the probe.
  GatherId probe_ = 0;
  GatherId renewal_ = 0;
  Coordinator::TimerId timer_;
  bool has_ended_ = false;  // The operation is no longer pending.
};

RangeSet WriteFence::find_blocked_nodes(const FencedWrite& write, const RangeSet& nodes) {
  RangeSet blocked_nodes;
  for (const std::shared_ptr<FencedWrite>& other : writes_) {
    if (other.get() != &write) blocked_nodes |= other->fence_write(write, nodes);
  }
  return blocked_nodes;
}

void WriteFence::start_exchange(Exchange exchange, WriteCall call) {
  const uint64_t term = get_term(coordinator_.get_session().epoch);
  if (std::exchange(term_, term) != term) fenced_nodes_ = {};
  // The first term has no predecessor on another host. A failed node gets no request anyway.
  RangeSet unfenced_nodes =
      term == 0 ? RangeSet()
                : exchange.targets - fenced_nodes_ - coordinator_.get_roster().get_failed_daemons();
  writes_.emplace_back(std::make_shared<FencedWrite>(*this, std::move(exchange), std::move(call)))
      ->start_write(std::move(unfenced_nodes));
}

}  // namespace tgfs
