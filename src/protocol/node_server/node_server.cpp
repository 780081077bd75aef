#include "protocol/node_server/node_server.h"

#include <algorithm>
#include "base/common/event_log.h"
#include "protocol/overlay/content_parts.h"

namespace tgfs {
namespace {

// An open's reply waits at most this long for the first read, so a stuck member does not delay the open. It
// is above the 99.9th percentile of a read of spinning ranks. A slower read costs its node a second request.
constexpr Duration kMaxOpenHoldTime = std::chrono::milliseconds(25);

PartialResult make_node_result(NodeId node, NodeResult result) {
  return {.covered = RangeSet::from_value(node),
          .failures = std::move(result.failures),
          .state = std::move(result.state)};
}

// Returns all of `retained`, or nothing if it exceeds `max_bytes`.
std::vector<std::string> copy_contents(std::span<const RetainedContent> retained, uint64_t max_bytes) {
  std::vector<std::string> contents;
  uint64_t byte_count = 0;
  for (const RetainedContent& content : retained) {
    if ((byte_count += content.bytes.view.size()) > max_bytes) return contents;
  }
  for (const RetainedContent& content : retained) contents.emplace_back(content.bytes.view);
  return contents;
}

// Turns an error of the whole node into a failure of the result.
NodeResult unwrap_result(NodeId node, Result<NodeResult> result) {
  if (result) return std::move(*result);
  log_event("refused an operation: {}", result.error().message);
  if (result.error().code == kNotStartedCode) result.error().code = ETIMEDOUT;
  return {.failures = {{.error = std::move(result.error()), .nodes = RangeSet::from_value(node)}}};
}

}  // namespace

NodeServer::NodeServer(Environment& environment, DaemonConfig config, EntryPointer root,
                       std::function<Result<std::vector<std::string>>(StopPolicy)> end_stops)
    : ChildDaemon(environment, std::move(config)),
      scheduler_(environment, [this] { update_wakeup(); }),
      resolver_(environment, [this] { update_wakeup(); }),
      queries_(environment, scheduler_, resolver_, std::bind_front(&NodeServer::list_parents, this),
               [this] { update_wakeup(); }),
      claims_(scheduler_, root, *this),
      runner_(scheduler_,
              {environment, *this, queries_, get_config().budget,
               FilterJobs(environment, [this] { update_wakeup(); })},
              {get_config().identity.name, std::move(root), get_config().budget}, get_config().plugins),
      events_(
          environment, get_config().timing.heartbeat_interval,
          [this](EventNotice notice) { send_to_parents(std::move(notice)); }, [this] { update_wakeup(); }),
      end_stops_(std::move(end_stops)) {}

void NodeServer::handle_request(LinkId link, Request& request, Operation& operation) {
  const OperationId id{operation.session.epoch, operation.number};
  const OperationContext context{
      .node = static_cast<NodeId>(request.targets.front()),
      .epoch = operation.session.epoch,
      .number = operation.number,
      .deadline = get_environment().get_time() + request.time_limit,
      .argument = request.arguments.empty() ? std::string_view() : request.arguments.front().second};
  if (std::holds_alternative<FetchOperation>(operation.body)) {
    NodeResult parts = unwrap_result(context.node, fetch_contents(id, context.argument));
    return send_message(get_environment(), link,
                        Reply{.attempt = request.attempt,
                              .result = make_node_result(context.node, std::move(parts)),
                              .is_admitted = true});
  }
  if (const auto* expiry = std::get_if<ExpiryOperation>(&operation.body)) {
    queries_.expire_batches(operation.number, *expiry);
    return send_message(get_environment(), link, Reply{request.attempt, make_node_result(context.node, {})});
  }
  if (request.expiry) write_expiries_[id].extend_to(TimePoint(*request.expiry));
  if (std::holds_alternative<RenewalOperation>(operation.body))
    return send_message(get_environment(), link, Reply{request.attempt, make_node_result(context.node, {})});
  if (auto* write = std::get_if<WriteOperation>(&operation.body))
    write->request.has_expired = write_expiries_[id].make_check(get_environment());
  // Invariant: an operation starts once. A retry or hedge arrives on another link, before or after the
  // result.
  const auto [position, is_new] = ledger_.try_emplace(id);
  LedgerEntry& entry = position->second;
  entry.node = context.node;
  entry.waiting_attempts.emplace_back(link, request.attempt);
  if (entry.hold_deadline) return queries_.repeat_questions(entry.first_read_number);
  if (entry.result) return reply_to_waiting_attempts(id);
  if (!is_new) return queries_.repeat_questions(operation.number);
  if (auto* open = std::get_if<OpenOperation>(&operation.body))
    entry.first_read = std::move(open->first_read);
  start_operation(context, operation.body);
}

void NodeServer::start_operation(const OperationContext& context, OperationBody& body) {
  if (const auto* shutdown = std::get_if<ShutdownOperation>(&body))
    return finish_operation(context, shut_down(shutdown->stop_policy));
  const auto* const write = std::get_if<WriteOperation>(&body);
  // Invariant: the write is no longer pending in the state that came with its recovery, so it never starts.
  if (write != nullptr && write->tag.is_recovery) {
    return finish_operation(context, write_outcomes_.find_outcomes(context.node, *write,
                                                                   runner_.has_members(write->files.group)));
  }
  if (has_shut_down_) return finish_operation(context, make_error(ESHUTDOWN, "the session is ending"));
  if (write != nullptr) {
    if (const Status status = write_record_.add_write(get_session(), context.epoch, context.number);
        !status) {
      return finish_operation(context, NodeResult{.failures = {make_violation_failure(status.error())}});
    }
    write_outcomes_.record_start(context, *write);
  }
  std::visit(
      [&]<typename Body>(Body& operation) {
        if constexpr (std::is_same_v<Body, ResolveOperation>) {
          resolver_.resolve_questions(std::move(operation), context.deadline,
                                      [this, context](const Result<ResolveState>& state) {
                                        finish_operation(context, state.map([](const ResolveState& value) {
                                          return NodeResult{.state = encode_value(value)};
                                        }));
                                      });
        } else if constexpr (std::is_same_v<Body, EventsOperation>) {
          finish_operation(context, runner_.take_events(context, std::move(operation.files), events_));
        } else if constexpr (std::is_same_v<Body, ClaimSurveyOperation>) {
          claims_.survey_claims(context);
        } else if constexpr (std::is_same_v<Body, ClaimCheckOperation>) {
          claims_.check_claims(context, std::move(operation));
        } else if constexpr (!std::is_same_v<Body, FetchOperation> &&
                             !std::is_same_v<Body, ExpiryOperation> &&
                             !std::is_same_v<Body, RenewalOperation> &&
                             !std::is_same_v<Body, HealthCheckOperation> &&
                             !std::is_same_v<Body, ShutdownOperation>) {
          runner_.run_operation(context, std::move(operation));
        }
      },
      body);
}

void NodeServer::start_first_read(const OperationContext& open_context, LedgerEntry& open,
                                  FirstReadRequest& request) {
  const TimePoint now = get_environment().get_time();
  open.hold_deadline = now + std::min(kMaxOpenHoldTime, (open_context.deadline - now) / 4);
  open.first_read_number = request.number;
  // Invariant: the read starts once. Its own request follows the open's reply, and so finds this entry.
  LedgerEntry& read = ledger_[{open_context.epoch, request.number}];
  read.node = open.node;
  read.open_number = open_context.number;
  read.max_attached_bytes = request.max_attached_bytes;
  // The read call follows the open's reply, so this deadline is no later than that of a separate read.
  runner_.run_operation({open.node, open_context.epoch, request.number, now + request.time_limit},
                        ReadOperation{{open_context.number}, request.range, std::move(request.filter)});
}

void NodeServer::finish_operation(const OperationContext& context, Result<NodeResult>&& result) {
  if (write_outcomes_.is_running(context)) {
    result = unwrap_result(context.node, std::move(result));
    write_outcomes_.record_end(context, *result);
  }
  const OperationId id{context.epoch, context.number};
  // Invariant: no part of a write starts after the node's reply, with which the write may return.
  write_expiries_.erase(id);
  const auto position = ledger_.find(id);
  if (position == ledger_.end()) return;
  LedgerEntry& entry = position->second;
  // A write has no state, so its outcome is never replaced.
  if (result && result->state) {
    const Status status = entry.memory.emplace(get_config().budget).resize(result->state->size());
    if (!status) result = forward_error(status);
  }
  entry.result = unwrap_result(entry.node, std::move(result));
  if (entry.first_read && entry.result->state && runner_.has_members(id.second) &&
      get_session().is_pending(id.first, entry.first_read->number)) {
    return start_first_read(context, entry, *entry.first_read);
  }
  reply_to_waiting_attempts(id);
  if (const OperationId open_id{id.first, entry.open_number}; ledger_.contains(open_id))
    reply_to_waiting_attempts(open_id);
}

void NodeServer::reply_to_waiting_attempts(OperationId id) {
  LedgerEntry& entry = ledger_.at(id);
  entry.hold_deadline.reset();
  const LedgerEntry* first_read = find_entry({id.first, entry.first_read_number});
  for (const auto& [link, attempt] : entry.waiting_attempts) {
    PartialResult result =
        make_node_result(entry.node, {entry.result.value().failures, entry.result.value().state});
    if (first_read != nullptr && first_read->result)
      result.first_read = {result.covered, first_read->result->failures, first_read->result->state,
                           copy_contents(first_read->result->retained, first_read->max_attached_bytes)};
    send_message(get_environment(), link, Reply{attempt, std::move(result)});
  }
  entry.waiting_attempts.clear();
}

const NodeServer::LedgerEntry* NodeServer::find_entry(OperationId id) const {
  const auto position = ledger_.find(id);
  return position == ledger_.end() ? nullptr : &position->second;
}

const RetainedContent* NodeServer::find_content(LedgerEntry& entry, const Digest& digest) {
  if (!entry.result) return nullptr;
  std::vector<RetainedContent>& retained = entry.result->retained;
  if (!std::exchange(entry.has_sorted_contents, true))
    std::ranges::sort(retained, {}, &RetainedContent::digest);
  const auto content = std::ranges::lower_bound(retained, digest, {}, &RetainedContent::digest);
  return content != retained.end() && content->digest == digest ? &*content : nullptr;
}

// A read that took this node's state from a batch fetches the contents of that operation.
Result<NodeResult> NodeServer::fetch_contents(OperationId id, std::string_view requests) {
  auto holder = ledger_.find(id);
  return catch_decode_error([&]() -> Result<NodeResult> {
    std::string parts;
    std::string_view previous;
    for (ByteReader reader(requests); reader.get_remaining_size() > 0;) {
      ContentRequest request;
      reader.read(request);
      const RetainedContent* content =
          holder != ledger_.end() ? find_content(holder->second, request.digest) : nullptr;
      for (auto next = ledger_.begin(); content == nullptr && next != ledger_.end(); holder = next++)
        content = find_content(next->second, request.digest);
      if (content == nullptr) return make_error(ESTALE, "the node server restarted during the read");
      const Bytes part = select_range(content->bytes, {request.offset, request.length});
      append_content_part(parts, {request.slot_index, request.offset, part.view},
                          std::exchange(previous, part.view));
    }
    return NodeResult{.state = std::move(parts)};
  });
}

void NodeServer::handle_heartbeat(LinkId link, const Heartbeat& /*heartbeat*/) {
  send_message(get_environment(), link, HealthReport{});
}

std::vector<QuerySource> NodeServer::list_parents(uint64_t operation_number) const {
  std::vector<QuerySource> parents;
  const LedgerEntry* entry = find_entry({get_session().epoch, operation_number});
  // Until a first read has a request of its own, its questions take the path of the open.
  if (entry != nullptr && entry->waiting_attempts.empty())
    entry = find_entry({get_session().epoch, entry->open_number});
  if (entry == nullptr) return parents;
  for (const auto& [link, attempt] : entry->waiting_attempts) parents.emplace_back(link, attempt.gather);
  return parents;
}

void NodeServer::run_timers() {
  scheduler_.advance_time();
  resolver_.advance_time();
  for (const auto& [id, entry] : ledger_) {
    if (entry.hold_deadline.value_or(kNever) <= get_environment().get_time()) reply_to_waiting_attempts(id);
  }
}

TimePoint NodeServer::finish_event() {
  runner_.release_idle_resources(get_environment().get_time());
  const TimePoint query_deadline = queries_.finish_event();  // It may give the scheduler more calls.
  TimePoint wakeup =
      std::min({query_deadline, scheduler_.get_wakeup(), resolver_.get_wakeup(), events_.finish_event()});
  for (const auto& [id, entry] : ledger_) wakeup = std::min(wakeup, entry.hold_deadline.value_or(kNever));
  return wakeup;
}

void NodeServer::reconcile_session() {
  const SessionState& session = get_session();
  queries_.set_session(session);
  // Groups outlive an epoch, which a front end may raise while they are open. Each lineage numbers its own.
  const bool is_same_lineage = std::exchange(group_lineage_id_, session.lineage_id) == session.lineage_id;
  runner_.retain_groups(is_same_lineage ? session.open_groups : RangeSet());
  events_.retain_groups(is_same_lineage ? session.open_groups : RangeSet());
  write_outcomes_.retain_groups(is_same_lineage ? session.open_groups : RangeSet());
  // Invariant: an entry is erased only when its requests are refused, so no repeat finds the ledger empty.
  const auto has_ended = [&session](const auto& entry) {
    return !session.is_pending(entry.first.first, entry.first.second);
  };
  std::erase_if(ledger_, has_ended);
  std::erase_if(write_expiries_, has_ended);
}

Result<NodeResult> NodeServer::shut_down(StopPolicy stop_policy) {
  has_shut_down_ = true;
  const auto paths = end_stops_ ? end_stops_(stop_policy) : std::vector<std::string>();
  if (!paths) return forward_error(paths);
  if (!paths->empty()) return make_error(kUnresolvedStopCode, "{}", fmt::join(*paths, "\n"));
  return {};
}

void NodeServer::prepare_exit(const Exit* request) {
  std::ignore = shut_down(request != nullptr ? request->stop_policy : StopPolicy::kKeepHolders);
}

}  // namespace tgfs
