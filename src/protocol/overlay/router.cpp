#include "protocol/overlay/router.h"

#include <algorithm>
#include "base/common/event_log.h"

namespace tgfs {
namespace {

// Each level keeps this fraction of the remaining time for the reply's way back.
constexpr int kBudgetMarginDivisor = 256;
// A new link costs a TLS handshake on the event loop. When many relays are late at once, hedging them all
// would take seconds, and delay their replies and every deadline. See journal/hedge-rate.md.
constexpr uint64_t kHedgeLinksPerTick = 32;

NodeArguments select_arguments(const NodeArguments& arguments, const RangeSet& targets) {
  NodeArguments selected;
  for (const Range& range : targets.get_ranges()) {
    auto position = std::ranges::lower_bound(arguments, range.begin, {}, &NodeArguments::value_type::first);
    for (; position != arguments.end() && position->first < range.end; ++position)
      selected.push_back(*position);
  }
  return selected;
}

}  // namespace

Router::Router(Environment& environment, const Timing& timing, const SessionState& session,
               ResultHandler on_result)
    : environment_(environment),
      timing_(timing),
      on_result_(std::move(on_result)),
      peers_(environment, timing, session) {}

void Router::start_gather(GatherId id, GatherRequest request) {
  if (gathers_.empty()) next_tick_ = environment_.get_time() + get_tick_interval();
  Gather& gather = gathers_[id];
  gather.id = id;
  gather.pending = request.targets;
  gather.probe_timeout =
      std::max((request.node_deadline - environment_.get_time()) / 4, timing_.suspect_timeout / 2);
  gather.request = std::move(request);
  gather.attempts.reserve(gather.request.route->children.size());
  dispatch_to_children(gather, *gather.request.route, gather.request.targets);
  deliver_result(gather, {}, gather.request.targets);
  if (gather.pending.empty()) gathers_.erase(id);
}

void Router::dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets) {
  for (const RoutePointer& child : route.children) dispatch_to_peer(gather, child, child->nodes & targets);
}

// `route` is a copy because the caller's may be in `gather.attempts`, which this call reallocates.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
void Router::dispatch_to_peer(Gather& gather, RoutePointer route, const RangeSet& targets) {
  if (targets.empty()) return;
  Peer& peer = peers_.use_peer(route);
  if (peer.health == Health::kUp) send_request(gather, route, peer, targets);
  if (peer.health != Health::kUp || peer.is_slow) dispatch_to_children(gather, *route, targets);
}

void Router::send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets) {
  const LinkId link = peers_.connect_peer(peer);
  const Duration remaining = std::max(gather.request.node_deadline - environment_.get_time(), Duration{});
  send_message(environment_, link,
               Request{.incarnation = route->incarnation,
                       .attempt = {gather.id, static_cast<uint32_t>(gather.attempts.size())},
                       .budget = remaining - remaining / kBudgetMarginDivisor,
                       .route = PeerTable::reference_route(peer, *route),
                       .targets = targets,
                       .arguments = select_arguments(gather.request.arguments, targets),
                       .operation = gather.request.operation});
  gather.attempts.push_back({.route = route, .link = link, .awaited = targets, .is_hedged = peer.is_slow});
}

bool Router::handle_message(LinkId link, Message& message) {
  if (!peers_.record_message(link)) return false;
  if (auto* reply = std::get_if<Reply>(&message)) {
    handle_reply(link, *reply);
  } else if (auto* report = std::get_if<HealthReport>(&message)) {
    peers_.handle_report(link, std::move(*report));
  }
  return true;
}

void Router::handle_reply(LinkId link, Reply& reply) {
  const auto position = gathers_.find(reply.attempt.gather);
  if (position == gathers_.end() || reply.attempt.index >= position->second.attempts.size()) return;
  Gather& gather = position->second;
  Attempt& attempt = gather.attempts[reply.attempt.index];
  // A reply counts only on the link of its attempt: attempt IDs restart with each incarnation of a parent.
  if (attempt.link != link) return;
  const RangeSet unreachable = std::exchange(reply.result.unreachable, {});
  attempt.silence = {};
  attempt.awaited -= reply.result.covered;
  attempt.awaited -= unreachable;

  // Invariant: each target is delivered once. A hedged or retried attempt and the original can both cover a
  // node. A merged state cannot be split, so one that overlaps an accepted state is discarded whole.
  const bool has_overlap = !gather.pending.includes(reply.result.covered);
  if (has_overlap) {
    ++counters_.discarded_reply_count;
    dispatch_to_peer(gather, attempt.route, reply.result.covered & gather.pending);
    reply.result = {};
  }
  deliver_result(gather, std::move(reply.result), unreachable);
  if (gather.pending.empty()) gathers_.erase(position);
}

void Router::deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates) {
  gather.pending -= result.covered;
  // Invariant: a node is unreachable only once every attempt has given it up. A relay that is itself cut off
  // gives up healthy children, whose replies to a hedged attempt may still arrive.
  result.unreachable = candidates & gather.pending;
  for (const Attempt& attempt : gather.attempts) {
    if (result.unreachable.empty()) break;
    result.unreachable -= attempt.awaited;
  }
  if (result.covered.empty() && result.unreachable.empty()) return;
  gather.pending -= result.unreachable;
  on_result_(gather.id, std::move(result), gather.pending.empty());
}

void Router::retry_failed_attempts() {
  if (!peers_.take_failure_flag()) return;
  for (auto& [id, gather] : gathers_) {
    RangeSet retried;
    for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
      Attempt& attempt = gather.attempts[index];
      if (attempt.awaited.empty()) continue;
      const Peer& peer = peers_.use_peer(attempt.route);
      if (peer.link == attempt.link && peer.health == Health::kUp) continue;
      ++counters_.retry_count;
      if (attempt.route->role == Role::kRelay && peer.health != Health::kUp)
        log_event("bypassing the relay at {}, which is {}", attempt.route->address,
                  get_health_name(peer.health));
      const RangeSet targets = std::exchange(attempt.awaited, {}) & gather.pending;
      dispatch_to_peer(gather, attempt.route, targets);
      retried |= targets;
    }
    deliver_result(gather, {}, retried);
  }
  std::erase_if(gathers_, [](const auto& entry) { return entry.second.pending.empty(); });
}

void Router::hedge_silent_attempts(Gather& gather, uint64_t max_opened_link_count) {
  for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
    Attempt& attempt = gather.attempts[index];
    if (attempt.awaited.empty()) continue;
    Peer& peer = peers_.use_peer(attempt.route);
    attempt.silence += get_tick_interval();
    if (attempt.route->role != Role::kRelay || attempt.is_hedged || attempt.silence < timing_.hedge_delay)
      continue;
    if (peers_.get_opened_link_count() >= max_opened_link_count) continue;
    ++counters_.hedge_count;
    log_event("bypassing the relay at {}, which is silent for {}", attempt.route->address,
              format_duration(attempt.silence));
    attempt.is_hedged = true;
    peer.is_slow = true;
    dispatch_to_children(gather, *attempt.route, attempt.awaited & gather.pending);
  }
}

// A peer that is slow but alive answers the probe, and gets the next one after `probe_timeout`.
void Router::probe_silent_peers(Gather& gather) {
  for (Attempt& attempt : gather.attempts) {
    if (attempt.awaited.empty() || attempt.silence < timing_.hedge_delay) continue;
    Peer& peer = peers_.use_peer(attempt.route);
    if (peer.probe_age) {
      if (*peer.probe_age > gather.probe_timeout) peers_.expire_probe(peer);
    } else if (environment_.get_time() >= attempt.next_probe_time) {
      attempt.next_probe_time = environment_.get_time() + gather.probe_timeout;
      peers_.probe_peer(peer);
    }
  }
}

void Router::handle_link_closed(LinkId link, const Error& error) {
  peers_.handle_link_closed(link, error);
  retry_failed_attempts();
}

void Router::advance_time() {
  peers_.advance_time();
  retry_failed_attempts();
  const TimePoint now = environment_.get_time();
  if (now < next_tick_) return;
  next_tick_ = now + get_tick_interval();
  if (!gathers_.empty()) peers_.advance_probes(get_tick_interval());
  const uint64_t max_opened_link_count = peers_.get_opened_link_count() + kHedgeLinksPerTick;
  for (auto& [id, gather] : gathers_) {
    hedge_silent_attempts(gather, max_opened_link_count);
    probe_silent_peers(gather);
  }
  retry_failed_attempts();
}

TimePoint Router::get_wakeup() const {
  return std::min(peers_.get_wakeup(), gathers_.empty() ? kNever : next_tick_);
}

}  // namespace tgfs
