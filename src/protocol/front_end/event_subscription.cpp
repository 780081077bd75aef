#include "protocol/front_end/event_subscription.h"

#include "base/common/text.h"
#include "filter/output.h"
#include "protocol/front_end/report.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// Enough to bypass hung relays and to give up a hung node.
constexpr Duration kMaxExchangeTimeout = 5s;
// Merges the events that happen together into one result.
constexpr Duration kNewsDelay = 5ms;
constexpr Duration kTopologyCheckInterval = 100ms;
// After a change of the tree has made a read ask all nodes.
constexpr Duration kMinSweepInterval = 1s;
// Of a decoded state, for each encoded byte.
constexpr uint64_t kStateExpansion = 8;

RangeSet find_member_indexes(const MemberTable& table, const RangeSet& packed_ids) {
  RangeSet indexes;
  for (const Range& range : packed_ids.get_ranges()) {
    const MemberId first = unpack_member_id(range.begin);
    const MemberId last = unpack_member_id(range.end - 1);
    if (table.contains(first) && table.contains(last))
      indexes.insert_range(table.get_index(first), table.get_index(last) + 1);
  }
  return indexes;
}

ContentParts render_events(const std::vector<EventClass>& classes, const MemberTable& table, Format format) {
  const auto format_members = [&](const RangeSet& packed_ids) {
    return table.names.format_names(find_member_indexes(table, packed_ids));
  };
  Output output;
  if (format == Format::kText) {
    for (const EventClass& event : classes)
      output.append_formatted("{}: {}\n", format_members(event.members),
                              escape_control_characters(event.text));
    return output.take_parts();
  }
  output.append_json_array(classes, [&](const EventClass& event) {
    const std::string_view text = event.text;
    const std::string_view kind = text.substr(0, text.find(' '));
    output.append_formatted(
        R"({{"kind": {}, "detail": {}, "members": "{}", "first_member": "{}", "first_time": {}.{:06}, )"
        R"("is_ordered": {}}})",
        quote_json(kind), quote_json(text.substr(std::min(kind.size() + 1, text.size()))),
        format_members(event.members), format_members(RangeSet::from_value(event.first_member)),
        event.first_time_ns / 1'000'000'000, event.first_time_ns % 1'000'000'000 / 1000, event.is_ordered);
  });
  return output.take_parts();
}

}  // namespace

Status check_event_options(const Path& path) {
  if (!is_event_group(path) || (path.options.filter == FilterSpec() && path.options.range == ByteRange()))
    return {};
  return make_error(EINVAL,
                    "a group of `events` takes no filter and no range: equal events are always merged");
}

EventSubscription::EventSubscription(Coordinator& coordinator, std::shared_ptr<MemoryBudget> budget,
                                     MemberFiles files, std::shared_ptr<const Membership> membership,
                                     const GroupOptions& options)
    : coordinator_(coordinator),
      budget_(std::move(budget)),
      files_(std::move(files)),
      membership_(std::move(membership)),
      format_(options.format),
      timeout_(options.timeout),
      due_nodes_(membership_->nodes),
      failed_daemons_(coordinator.get_roster().get_failed_daemons()),
      plan_number_(coordinator.get_roster().get_plan_number()) {}

EventSubscription::~EventSubscription() {
  coordinator_.cancel_timer(timer_);
  for (const auto& [number, exchange] : exchanges_) {
    coordinator_.cancel_exchange(exchange.id);
    coordinator_.end_operation(number);
  }
}

void EventSubscription::read_events(Duration wait_duration, Callback<EventResult> on_done) {
  if (exit_count_ == membership_->table.names.size())
    return on_done(make_error(ESRCH, "every member has exited"));
  const TimePoint now = coordinator_.get_time();
  const Duration timeout = std::max(timeout_ - wait_duration, timeout_ / 20);
  const auto previous = std::exchange(
      read_, WaitingRead{std::move(on_done), now + timeout - std::min(timeout / 2, kMaxExchangeTimeout),
                         coordinator_.compute_deadlines(timeout).end});
  schedule_advance(now);
  if (previous) previous->on_done(make_error(ECANCELED, "a later read of the file has replaced this one"));
}

void EventSubscription::restore_cursor(const EventCursor& cursor, std::string_view encoded_cursor) {
  for (const auto& exception : cursor.exceptions) {
    (exception.second & membership_->nodes).for_each([&](uint64_t node) {
      first_lost_operations_.emplace(node, exception.first);
    });
  }
  membership_->nodes.for_each(
      [&](uint64_t node) { first_lost_operations_.emplace(node, cursor.next_operation); });
  exit_count_ = cursor.exit_count;
  reported_absent_nodes_ = cursor.absent_nodes;
  cursor_ = encoded_cursor;
}

EventCursor EventSubscription::build_cursor() const {
  std::map<uint64_t, RangeSet> exceptions;
  RangeSet lost_nodes;
  for (const auto& [node, number] : first_lost_operations_) {
    exceptions[number].insert(node);
    lost_nodes.insert(node);
  }
  for (const auto& [number, exchange] : exchanges_) exceptions[number] |= exchange.awaited_nodes - lost_nodes;
  return {last_operation_ + 1, {exceptions.begin(), exceptions.end()}, exit_count_, reported_absent_nodes_};
}

void EventSubscription::cancel_read() {
  if (const auto read = std::exchange(read_, std::nullopt))
    read->on_done(make_error(ECANCELED, "the file was closed, or a later read has replaced this one"));
}

void EventSubscription::handle_notice(const EventNotice& notice) {
  const uint64_t own_id = files_.file_group != 0 ? files_.file_group : files_.group;
  const auto group = std::ranges::find(notice.groups, own_id, &EventNotice::Group::id);
  if (group == notice.groups.end()) return;
  due_nodes_ |= group->nodes & membership_->nodes;
  schedule_advance(coordinator_.get_time());
}

// May destroy this object.
void EventSubscription::advance_read() {
  if (!read_) return;
  const TimePoint now = coordinator_.get_time();
  check_topology(now);
  // As in any first read, every node is awaited.
  const bool is_first_exchange = !has_result_ && exchanges_.contains(first_operation_);
  if (has_news() && !is_first_exchange && last_operation_ != 0)
    read_->news_deadline = std::min(read_->news_deadline, now + kNewsDelay);
  const bool is_sweep = now >= read_->sweep_time;
  if (is_sweep) {
    due_nodes_ = membership_->nodes;
    read_->sweep_time = kNever;
  }
  if (now >= read_->deadline || now >= read_->news_deadline) {
    // Only a reply proves that a node is quiet.
    if (now >= read_->deadline) silent_nodes_ |= last_operation_ == 0 ? due_nodes_ : get_awaited_nodes();
    return finish_read();
  }
  // The events of these nodes would be mixed with their earlier ones.
  if (!(due_nodes_ - event_nodes_ - get_awaited_nodes()).empty())
    start_exchange(is_sweep ? read_->deadline - now : std::min(timeout_, kMaxExchangeTimeout));
  if (exchanges_.empty() && (has_news() || read_->sweep_time == kNever)) return finish_read();
  schedule_advance(
      std::min({read_->sweep_time, read_->deadline, read_->news_deadline, topology_check_time_}));
}

// A timer follows the other messages that have arrived, and lets a callback read again without recursion.
void EventSubscription::schedule_advance(TimePoint time) {
  if (!read_) return;
  coordinator_.cancel_timer(timer_);
  timer_ = coordinator_.start_timer(time, [this] { advance_read(); });
}

bool EventSubscription::has_news() const {
  if (!events_.empty() || violation_) return true;
  if (reported_absent_nodes_) return get_absent_nodes() != *reported_absent_nodes_;
  return !silent_nodes_.empty() || !failures_.empty() || !membership_->undecided.empty();
}

// A relay that fails may lose notices, and a node server that restarts sends none.
void EventSubscription::check_topology(TimePoint now) {
  if (now < topology_check_time_) return;
  const Roster& roster = coordinator_.get_roster();
  const RangeSet& failed_daemons = roster.get_failed_daemons();
  const RangeSet changed = (failed_daemons - failed_daemons_) | (failed_daemons_ - failed_daemons);
  const bool has_tree_changed =
      plan_number_ != roster.get_plan_number() || !roster.get_nodes().includes(changed);
  plan_number_ = roster.get_plan_number();
  failed_daemons_ = failed_daemons;
  due_nodes_ |= has_tree_changed ? membership_->nodes : changed & membership_->nodes;
  topology_check_time_ = now + (has_tree_changed ? kMinSweepInterval : kTopologyCheckInterval);
}

void EventSubscription::start_exchange(Duration timeout) {
  const RangeSet targets = due_nodes_ - event_nodes_ - get_awaited_nodes();
  due_nodes_ -= targets;
  const uint64_t number = coordinator_.begin_operation();
  if (std::exchange(last_operation_, number) == 0) first_operation_ = number;
  exchanges_[number] = {coordinator_.start_exchange(
                            {.operation_number = number,
                             .body = EventsOperation{files_},
                             .targets = targets,
                             .arguments = make_arguments(targets),
                             .deadlines = coordinator_.compute_deadlines(timeout),
                             .on_covered_state = std::bind_front(&EventSubscription::add_state, this, number),
                             .on_done = std::bind_front(&EventSubscription::finish_exchange, this, number)}),
                        targets};
}

NodeArguments EventSubscription::make_arguments(const RangeSet& targets) const {
  std::map<NodeId, EventsArgument> arguments;
  for (const auto& [node, selection] : membership_->selections) {
    if (targets.contains(node)) arguments[node].selection = selection;
  }
  for (const auto& [node, number] : first_lost_operations_) {
    if (targets.contains(node)) arguments[node].first_lost_operation = number;
  }
  NodeArguments encoded;
  for (const auto& [node, argument] : arguments) encoded.emplace_back(node, encode_value(argument));
  return encoded;
}

Status EventSubscription::add_state(uint64_t number, const RangeSet& covered_nodes, std::string_view state) {
  // A state that is refused counts as lost, and so is repeated.
  Status status = event_memory_.grow(kStateExpansion * state.size());
  if (status) status = events_.add_state(state);
  if (!status) return status;
  RunningExchange& exchange = exchanges_.at(number);
  RangeSet nodes = covered_nodes;
  if (const auto progress = coordinator_.find_exchange(exchange.id)) {
    for (const Failure& failure : progress->failures) nodes -= failure.nodes;
  }
  if (!state.empty()) event_nodes_ |= nodes;
  exchange.awaited_nodes -= nodes;
  clear_failures(nodes);
  for (const Range& range : nodes.get_ranges()) {
    first_lost_operations_.erase(first_lost_operations_.lower_bound(range.begin),
                                 first_lost_operations_.lower_bound(range.end));
  }
  schedule_advance(coordinator_.get_time());
  return {};
}

void EventSubscription::finish_exchange(uint64_t number, const Coverage& coverage) {
  const RangeSet nodes = std::move(exchanges_.extract(number).mapped().awaited_nodes);
  // Invariant: a node refuses this operation once the next one has told it what was lost.
  coordinator_.end_operation(number);
  if (coverage.violation) violation_ = coverage.violation;
  (nodes - coverage.skipped).for_each([&](uint64_t node) { first_lost_operations_.emplace(node, number); });
  clear_failures(nodes);
  silent_nodes_ |= nodes - coverage.covered;
  // A node can fail and recover between two checks of the topology.
  failed_daemons_ |= nodes - coverage.covered;
  for (const Failure& failure : coverage.failures) add_failure(failures_, failure);
  schedule_advance(coordinator_.get_time());
}

void EventSubscription::clear_failures(const RangeSet& nodes) {
  silent_nodes_ -= nodes;
  for (Failure& failure : failures_) failure.nodes -= nodes;
  std::erase_if(failures_,
                [](const Failure& failure) { return failure.nodes.empty() && failure.members.empty(); });
}

RangeSet EventSubscription::get_awaited_nodes() const {
  RangeSet nodes;
  for (const auto& [number, exchange] : exchanges_) nodes |= exchange.awaited_nodes;
  return nodes;
}

RangeSet EventSubscription::get_absent_nodes() const {
  RangeSet nodes = silent_nodes_;
  for (const Failure& failure : failures_) nodes |= failure.nodes;
  return nodes;
}

void EventSubscription::finish_read() {
  const bool is_quiet = !has_news();
  const Callback<EventResult> on_done = std::move(std::exchange(read_, std::nullopt).value().on_done);
  Result<Report> report = violation_ ? tl::unexpected(*violation_) : render_report();
  if (!report) return on_done(forward_error(report));
  has_result_ = true;
  cursor_ = encode_value(build_cursor());
  on_done(EventResult{std::move(*report), cursor_, is_quiet});
}

Result<Report> EventSubscription::render_report() {
  const Accounting accounting(*membership_, coordinator_.get_roster(),
                              {.covered = membership_->nodes - silent_nodes_, .failures = failures_},
                              timeout_,
                              /*is_write=*/false);
  const std::vector<EventClass> classes = events_.list_classes();
  Result<Report> report =
      render_read_report(last_operation_, accounting, format_,
                         {"events", render_events(classes, membership_->table, format_),
                          std::make_shared<MemoryReservation>(budget_, MemoryUse::kRead)});
  if (!report) return report;
  for (const EventClass& event : classes) exit_count_ += event.is_exit ? event.members.size() : 0;
  events_ = {};
  event_nodes_ = {};
  event_memory_.force_size(0);
  reported_absent_nodes_ = get_absent_nodes();
  return report;
}

}  // namespace tgfs
