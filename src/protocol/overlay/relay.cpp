#include "protocol/overlay/relay.h"

#include <algorithm>

#include "protocol/overlay/merge.h"
#include "protocol/overlay/write_pauses.h"

namespace tgfs {
namespace {

constexpr size_t kMaxBufferedBytes = size_t{1} << 20;
static_assert(kMaxBufferedBytes * 2 < kMaxMessageBytes);

// Late results and health changes that arrive within this time share one message.
constexpr Duration kBatchDelay = std::chrono::milliseconds(5);
constexpr Duration kStragglerBatchDelay = std::chrono::milliseconds(2);
// A relay does not hold its results for this fraction of its targets: its crash would lose them all.
constexpr uint64_t kEarlyFlushDivisor = 16;
constexpr size_t kMaxPreviousRouteCount = 4;

}  // namespace

Relay::Relay(Environment& environment, DaemonConfig config)
    : ChildDaemon(environment, std::move(config)),
      router_(environment, Role::kRelay, get_config().timing, get_session(),
              std::bind_front(&Relay::handle_result, this), std::bind_front(&Relay::handle_stragglers, this)),
      filters_(get_config().plugins),
      filter_jobs_(environment, [this] { update_wakeup(); }),
      queries_(environment, get_config().timing, get_config().budget,
               std::bind_front(&Relay::find_parent, this)),
      joins_(environment) {}

RoutePointer Relay::resolve_route(LinkId link, const std::optional<RouteReference>& reference,
                                  RoutePointer& route) {
  std::vector<RoutePointer>& previous_routes = parents_[link].previous_routes;
  if (reference && !reference->encoded.empty()) {
    if (route) previous_routes.insert(previous_routes.begin(), route);
    if (previous_routes.size() > kMaxPreviousRouteCount) previous_routes.pop_back();
    route = decode_route(reference->encoded, route.get()).value_or(nullptr);
  }
  // Invariant: a request is routed with the route that its parent used. A lost or reordered message can leave
  // another one here, which may name other incarnations of the nodes.
  if (reference && route && route->digest == reference->digest) return route;
  for (const RoutePointer& previous_route : previous_routes) {
    if (reference && previous_route->digest == reference->digest) return previous_route;
  }
  reject_link(link, {EPROTO, "unknown route"});
  return nullptr;
}

// The link's next route is encoded against this one.
bool Relay::accept_route(LinkId link, Request& request) {
  if (request.proxy_depth > 0) return true;
  if (!resolve_route(link, request.route, parents_[link].route)) return false;
  request.route.value().encoded.clear();
  return true;
}

void Relay::handle_request(LinkId link, Request& request, Operation& operation) {
  RoutePointer proxy_route;
  RoutePointer route =
      resolve_route(link, request.route, request.proxy_depth > 0 ? proxy_route : parents_[link].route);
  if (!route) return;
  // The request is held encoded and decoded. Each link counts its own copy for as long as it has not sent it.
  uint64_t held_bytes = 2 * request.operation.size();
  for (const auto& [node, argument] : request.arguments) held_bytes += argument.size();
  const uint64_t link_count = std::min<uint64_t>(route->children.size(), request.targets.size());
  auto memory = reserve_memory(get_config().budget, held_bytes + link_count * request.operation.size());
  if (!memory) return refuse_request(link, request, operation, memory.error());
  (*memory)->force_size(held_bytes);

  const TimePoint now = get_environment().get_time();
  if (operation.write_pause > Duration()) set_pause_end(std::max(pause_end_, now + operation.write_pause));
  const GatherId gather = next_gather_++;
  ForwardedRequest& forwarded = requests_[gather];
  forwarded = {.link = link,
               .attempt = request.attempt,
               .operation = std::move(operation),
               .memory = std::move(*memory),
               .target_count = request.targets.size(),
               .start_time = now,
               .flush_time = now + std::min(get_config().timing.progress_interval, request.time_limit / 2),
               .keepalive_time = now + get_config().timing.get_keepalive_interval(),
               .deadline = now + request.time_limit + kMaxFilterJobWait};
  forwarded.results.reserve(route->children.size());
  GatherRequest gather_request{.operation = std::string(request.operation),
                               .route = std::move(route),
                               .targets = std::move(request.targets),
                               .arguments = std::move(request.arguments),
                               .node_deadline = now + request.time_limit,
                               .proxy_depth = request.proxy_depth,
                               .is_host_lost = request.is_host_lost,
                               .is_overdue = request.is_overdue,
                               .skips_stragglers = request.skips_stragglers,
                               .expiry = request.expiry};
  gather_request.classify_operation(forwarded.operation);
  router_.start_gather(gather, std::move(gather_request));
}

void Relay::set_pause_end(TimePoint end) {
  pause_end_ = end;
  get_environment().pause_background_messages(end);
}

// Relays with different plans can form a cycle, so only a limit that has an effect is passed on.
void Relay::limit_pause(LinkId link, PauseLimit limit) {
  const TimePoint end = get_environment().get_time() + limit.remaining_time;
  const auto parent = parents_.find(link);
  if (end >= pause_end_ || parent == parents_.end() || !parent->second.route) return;
  set_pause_end(end);
  send_pause_limit(get_environment(), router_.get_peers(), *parent->second.route, limit);
}

void Relay::refuse_request(LinkId link, const Request& request, const Operation& operation,
                           const Error& error) {
  // Invariant: a write is `failed` only if it never takes effect. Another attempt may have reached the nodes.
  const Outcome outcome =
      std::holds_alternative<WriteOperation>(operation.body) ? Outcome::kUnknown : Outcome::kFailed;
  send_message(
      get_environment(), link,
      Reply{request.attempt, {.covered = request.targets, .failures = {{outcome, error, request.targets}}}});
}

std::optional<QuerySource> Relay::find_parent(GatherId gather) const {
  const auto position = requests_.find(gather);
  if (position == requests_.end()) return std::nullopt;
  return QuerySource{position->second.link, position->second.attempt.gather};
}

// On a slow host, the results of a long operation arrive far apart. A message for each would add to the load
// at every level, and gains nothing while the front end awaits other nodes of this relay.
TimePoint Relay::choose_flush_time(const ForwardedRequest& request) {
  const TimePoint now = get_environment().get_time();
  const uint64_t straggler_count = request.stragglers.silent.size() + request.stragglers.late.size();
  const bool is_urgent = request.covered_count + straggler_count >= request.target_count ||
                         now + 2 * get_config().timing.hedge_delay >= request.deadline - kMaxFilterJobWait;
  return now + (is_urgent ? kBatchDelay : std::max(kBatchDelay, (now - request.start_time) / 2));
}

void Relay::handle_result(GatherId gather, PartialResult result, const RangeSet& declined, bool is_last) {
  ForwardedRequest& request = requests_.at(gather);
  if (!declined.empty()) {
    send_message(get_environment(), request.link,
                 Reply{.attempt = request.attempt, .declined = declined, .stragglers = request.stragglers});
  }
  size_t state_bytes = result.state ? result.state->size() : 0;
  if (result.first_read && result.first_read->state) state_bytes += result.first_read->state->size();
  // A merge takes several times the size of its states outside the budget, so a large result travels alone.
  if (state_bytes >= kMaxBufferedBytes) flush_results(gather, request);
  // A result that the budget cannot hold is passed on at once.
  const bool can_buffer = request.memory->grow(state_bytes).has_value();
  if (can_buffer) request.buffered_bytes += state_bytes;
  if (result.first_read) {
    // Attached contents bypass the front end's window, so a relay passes on a bounded amount.
    for (const std::string& content : result.first_read->contents) request.attached_bytes += content.size();
    if (request.attached_bytes > kMaxBufferedBytes) result.first_read->contents.clear();
  }
  request.covered_count += result.covered.size();
  const bool is_nearly_done =
      request.target_count - request.covered_count <= request.target_count / kEarlyFlushDivisor;
  request.results.push_back(std::move(result));
  if (is_last || !can_buffer || request.buffered_bytes >= kMaxBufferedBytes) {
    flush_results(gather, request);
  } else if (request.has_flushed || is_nearly_done) {
    request.flush_time = std::min(request.flush_time, choose_flush_time(request));
  }
  request.has_last_result = is_last;
  // A merge on a worker thread still has to send its nodes' reply.
  if (is_last && request.running_merge_count == 0) requests_.erase(gather);
}

// The results so far go with the stragglers, because the front end may not wait for the latter.
void Relay::handle_stragglers(GatherId gather, const Stragglers& stragglers) {
  ForwardedRequest& request = requests_.at(gather);
  request.stragglers = stragglers;
  request.has_new_stragglers = true;
  request.flush_time = std::min(request.flush_time, get_environment().get_time() + kStragglerBatchDelay);
}

// One reply renews the keepalive of all confirmed requests of its link, so their cost does not grow with the
// load.
void Relay::send_reply(ForwardedRequest& request, PartialResult result) {
  send_message(get_environment(), request.link,
               Reply{.attempt = request.attempt,
                     .result = std::move(result),
                     .is_admitted = std::holds_alternative<FetchOperation>(request.operation.body),
                     .stragglers = request.stragglers});
  request.has_new_stragglers = false;
  request.has_replied = true;
  const TimePoint keepalive_time =
      get_environment().get_time() + get_config().timing.get_keepalive_interval();
  for (auto& [gather, other] : requests_) {
    if (other.link == request.link && other.has_replied) other.keepalive_time = keepalive_time;
  }
}

void Relay::start_merge(GatherId gather, ForwardedRequest& request, std::shared_ptr<Filter> filter) {
  const auto results = std::make_shared<std::vector<PartialResult>>(std::exchange(request.results, {}));
  const auto& read = std::get<ReadOperation>(request.operation.body);
  ++request.running_merge_count;
  filter_jobs_.run_job<PartialResult>(
      read.filter.name, request.deadline,
      [results, filter = std::move(filter)] {
        return merge_results(ReadOperation{}, std::move(*results), filter);
      },
      [this, gather, results](Result<PartialResult> merged) {
        finish_merge(gather,
                     merged ? std::move(*merged)
                            : merge_results(ReadOperation{}, std::move(*results), forward_error(merged)));
      });
}

// Replies cover disjoint nodes, so their order does not matter to the parent.
void Relay::finish_merge(GatherId gather, PartialResult merged) {
  const auto position = requests_.find(gather);
  // The request may have been canceled during the merge.
  if (position == requests_.end()) return;
  ForwardedRequest& request = position->second;
  send_reply(request, std::move(merged));
  if (--request.running_merge_count == 0 && request.has_last_result) requests_.erase(position);
}

void Relay::flush_results(GatherId gather, ForwardedRequest& request) {
  const FilterSpec* filter_spec = find_filter(request.operation.body);
  auto filter = filter_spec != nullptr ? filters_.get_filter(*filter_spec) : nullptr;
  const bool is_read = std::holds_alternative<ReadOperation>(request.operation.body);
  if (is_read && request.results.size() > 1 && filter && *filter && (*filter)->may_block()) {
    start_merge(gather, request, std::move(*filter));
  } else if (!request.results.empty()) {
    PartialResult merged = merge_results(request.operation.body, std::exchange(request.results, {}), filter);
    send_reply(request, std::move(merged));
  }
  if (request.has_new_stragglers) send_reply(request, {});
  request.memory->force_size(request.memory->size() - std::exchange(request.buffered_bytes, 0));
  request.has_flushed = true;
  request.flush_time = get_environment().get_time() + get_config().timing.progress_interval;
}

void Relay::cancel_requests(const std::function<bool(const ForwardedRequest&)>& should_cancel) {
  std::erase_if(requests_, [&](const auto& entry) {
    if (!should_cancel(entry.second)) return false;
    router_.cancel_gather(entry.first);
    return true;
  });
}

void Relay::handle_heartbeat(LinkId link, const Heartbeat& heartbeat) {
  PeerTable& peers = router_.get_peers();
  if (heartbeat.route) {
    RoutePointer route = resolve_route(link, heartbeat.route, parents_[link].route);
    if (!route) return;
    // A delayed heartbeat of a previous parent must not restore an older plan.
    if (!heartbeat.is_orphaned && heartbeat.plan.version >= peers.get_plan().version) {
      PlanSummary plan = heartbeat.plan;
      plan.is_relayed = true;
      peers.set_route(std::move(route), plan);
      joins_.set_parent(link);
    }
  }
  parents_[link].is_monitoring = heartbeat.route.has_value();
  send_message(get_environment(), link, heartbeat.route ? peers.build_report() : HealthReport{});
}

bool Relay::handle_child_message(LinkId link, Message& message) {
  if (auto* joins = std::get_if<JoinBatch>(&message)) {
    if (joins->should_keep_link && !joins->joins.empty())
      router_.get_peers().adopt_link(joins->joins.front().identity, link);
    joins_.add_joins(link, std::move(*joins));
  } else if (auto* replies = std::get_if<JoinReplyBatch>(&message)) {
    joins_.forward_replies(std::move(*replies));
  } else if (const auto* limit = std::get_if<PauseLimit>(&message)) {
    limit_pause(link, *limit);
  } else if (!router_.handle_message(link, message)) {
    return false;
  }
  if (auto* request = std::get_if<QueryRequest>(&message)) queries_.handle_request(link, *request);
  if (const auto* notice = std::get_if<EventNotice>(&message)) notices_.add_notice(*notice);
  return true;
}

void Relay::release_link(LinkId link, const Error& error) {
  parents_.erase(link);
  joins_.release_link(link);
  cancel_requests([link](const ForwardedRequest& request) { return request.link == link; });
  router_.handle_link_closed(link, error);
}

void Relay::reconcile_session() {
  queries_.set_session(get_session());
  // Invariant: a relay retries only pending operations, so it stops sending a write that has returned.
  cancel_requests([this](const ForwardedRequest& request) {
    return !get_session().is_pending(request.operation.session.epoch, request.operation.number);
  });
}

// The subtree keeps its links. After a partition it thus returns whole, without a join of each daemon.
void Relay::handle_parent_loss() {
  // A parent that was only paused still awaits the others, and does not repeat them.
  const TimePoint now = get_environment().get_time();
  cancel_requests([now](const ForwardedRequest& request) { return now >= request.deadline; });
  router_.get_peers().mark_orphaned();
}

void Relay::prepare_exit(const Exit* request) {
  if (request != nullptr) router_.get_peers().send_exit(request->stop_policy);
}

void Relay::run_timers() {
  const TimePoint now = get_environment().get_time();
  router_.advance_time();
  queries_.advance_time();
  joins_.advance_time();
  if (now >= notices_.get_send_time()) send_to_parents(notices_.take_notice(now));
  for (auto& [gather, request] : requests_) {
    if (now >= request.flush_time) flush_results(gather, request);
    if (now >= request.keepalive_time) send_reply(request, {});
  }
  if (now < report_time_) return;
  report_time_ = kNever;
  const Message report = router_.get_peers().build_report();
  for (const auto& [link, parent] : parents_) {
    if (parent.is_monitoring) send_message(get_environment(), link, report);
  }
}

TimePoint Relay::finish_event() {
  filters_.stop_idle_plugins(get_environment().get_time());
  if (router_.get_peers().take_report_flag()) {
    report_time_ = std::min(report_time_, get_environment().get_time() + kBatchDelay);
  }
  TimePoint wakeup = std::min({report_time_, router_.get_wakeup(), joins_.get_wakeup(),
                               queries_.finish_event(), notices_.get_send_time()});
  for (const auto& [gather, request] : requests_)
    wakeup = std::min({wakeup, request.flush_time, request.keepalive_time});
  return wakeup;
}

}  // namespace tgfs
