#include "protocol/overlay/router.h"

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

// Each level keeps this fraction of the remaining time for the reply's way back.
constexpr int kTimeLimitMarginDivisor = 256;
// A request to a proxy counts as this many links, because a late proxy is hedged in turn.
constexpr size_t kProxyLinkCount = 4;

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

void GatherRequest::classify_operation(const Operation& decoded_operation) {
  is_health_check = std::holds_alternative<HealthCheckOperation>(decoded_operation.body);
  is_recheck = decoded_operation.number == kUnorderedOperationNumber;
  is_fetch = std::holds_alternative<FetchOperation>(decoded_operation.body);
}

Router::Router(Environment& environment, Role role, const Timing& timing, const SessionState& session,
               ResultHandler on_result, StragglerHandler on_stragglers)
    : environment_(environment),
      role_(role),
      timing_(timing),
      on_result_(std::move(on_result)),
      on_stragglers_(std::move(on_stragglers)),
      peers_(environment, timing, session),
      hedge_policy_(timing),
      host_sampler_(peers_, timing) {}

void Router::start_gather(GatherId id, GatherRequest request) {
  const TimePoint now = environment_.get_time();
  peers_.request_tick(now + timing_.get_keepalive_interval());
  if (!request.is_health_check) {
    hedge_policy_.record_operation();
    peers_.record_operation();
  }
  Gather& gather = gathers_[id];
  gather.id = id;
  gather.pending = request.targets;
  if (request.is_overdue) gather.overdue = request.targets;
  gather.start_time = peers_.get_running_time(now);
  gather.time_limit = request.node_deadline - now;
  if (role_ == Role::kFrontEnd && gather.time_limit > timing_.suspect_timeout && !request.is_health_check)
    gather.last_hedge_time = request.node_deadline - timing_.hedge_delay;
  gather.request = std::move(request);
  gather.attempts.reserve(gather.request.route->children.size());
  if (gather.request.proxy_depth == 0) {
    dispatch_to_children(gather, *gather.request.route, gather.request.targets);
  } else {
    bypass_relay(gather, gather.request.route, gather.request.targets);
  }
  deliver_result(gather, {}, gather.request.targets);
  if (gather.pending.empty()) gathers_.erase(id);
}

// Invariant: a node is awaited whatever the state of its link, which may be this daemon's fault.
bool Router::is_usable(const Gather& gather, const Peer& peer) {
  const LinkState state = peer.monitor.get_state();
  if (state == LinkState::kRefused || state == LinkState::kBlocked) return false;
  return !peer.monitor.has_failed() || (peer.daemon->role == Role::kNode && !gather.request.is_recheck);
}

void Router::dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets) {
  for (const RoutePointer& child : route.children) __builtin_prefetch(&child->nodes);
  for (const RoutePointer& child : route.children) dispatch_to_peer(gather, child, child->nodes & targets);
}

void Router::dispatch_to_peer(Gather& gather, const RoutePointer& route, const RangeSet& targets) {
  if (targets.empty()) return;
  Peer& peer = peers_.use_peer(route);
  const bool is_relay = route->role == Role::kRelay;
  if (role_ == Role::kFrontEnd && !is_relay) gather.dialed |= targets;
  // A lost relay gets the attempt through which the nodes of its host are awaited.
  if (is_usable(gather, peer) ||
      (peer.monitor.is_silent() &&
       sample_host(gather, route, find_colocated_daemons(*route, targets) & targets))) {
    const size_t index = gather.attempts.size();
    send_request(gather, route, peer, targets);
    const bool needs_hedge = is_relay && (peer.monitor.is_silent() ||
                                          (peer.is_bypassed && !may_be_in_transit(gather, peer, *route, {})));
    if (!needs_hedge) return;
    const RangeSet hedged = select_hedge_targets(gather, index, targets);
    if (!hedged.empty() && bypass_relay(gather, route, hedged)) {
      gather.attempts[index].is_hedged = true;
      gather.attempts[index].withheld = targets - hedged;
    }
  } else if (is_relay) {
    if (peer.monitor.is_late() && !gather.request.is_recheck) gather.overdue |= targets;
    bypass_relay(gather, route, targets);
  } else if (peer.monitor.has_failed()) {
    gather.refused |= targets;
  }
}

bool Router::bypass_relay(Gather& gather, const RoutePointer& route, const RangeSet& targets,
                          bool is_urgent) {
  if (targets.empty()) return true;
  const size_t peer_count = peers_.get_peer_count();
  if (!peers_.reserve_peers(*route, targets, timing_.max_bypass_link_count)) {
    // Relays with different plans can form a cycle.
    Peer* proxy = gather.request.proxy_depth < kMaxTreeDepth ? peers_.choose_proxy(*route) : nullptr;
    if (proxy != nullptr) {
      send_request(gather, route, *proxy, targets);
      hedge_policy_.record_links(environment_.get_time(), kProxyLinkCount);
      return true;
    }
    if (role_ != Role::kFrontEnd || !reserve_front_end_links(route, targets, is_urgent)) return false;
  }
  hedge_policy_.record_links(environment_.get_time(),
                             peers_.get_peer_count() - std::min(peer_count, peers_.get_peer_count()));
  // All levels of a lost host are bypassed in this call. They still get the request, in case it is not lost.
  if (is_host_lost(gather, route)) {
    for (const RoutePointer& child : route->children) {
      if (get_host(child->address) != get_host(route->address) || (child->nodes & targets).empty()) continue;
      Peer& peer = peers_.use_peer(child);
      if (peer.link == kNoLink && !peer.monitor.has_failed())
        peer.monitor.presume_silent(peers_.get_running_time());
    }
  }
  dispatch_to_children(gather, *route, targets);
  return true;
}

// One established connection can be silent because it has lost a packet, so only a new one counts.
bool Router::is_host_lost(const Gather& gather, const RoutePointer& route) {
  if (route == gather.request.route) return gather.request.is_host_lost;
  const Peer* peer = peers_.find_peer(*route);
  return peer != nullptr && peer->monitor.is_silent() && !peer->monitor.has_response();
}

// The front end has no parent to leave targets to, so it has a higher bound, and none behind a crashed relay.
// Behind one that has failed otherwise, only the links without a response count.
bool Router::reserve_front_end_links(const RoutePointer& route, const RangeSet& targets, bool is_urgent) {
  const LinkMonitor& relay = peers_.use_peer(route).monitor;
  const size_t max_count = timing_.max_front_end_bypass_link_count;
  if (relay.get_state() == LinkState::kRefused) return true;
  if (!relay.has_failed() && !relay.is_silent())
    return peers_.reserve_peers(*route, targets, is_urgent ? max_count : max_count / 2);
  // Each level leaves links to those below it, so some paths reach the nodes.
  return peers_.reserve_peers(
      *route, targets, peers_.get_connected_count() + max_count / 2 + max_count / 2 / get_height(*route));
}

void Router::send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets) {
  const LinkId link = peers_.connect_peer(peer);
  const TimePoint now = environment_.get_time();
  const Duration remaining = std::max(gather.request.node_deadline - now, Duration{});
  const bool is_proxy = peer.daemon->incarnation != route->incarnation;
  send_message(environment_, link,
               Request{.incarnation = peer.daemon->incarnation,
                       .attempt = {gather.id, static_cast<uint32_t>(gather.attempts.size())},
                       .time_limit = remaining - remaining / kTimeLimitMarginDivisor,
                       .route = is_proxy ? RouteReference{route->digest, encode_route(*route)}
                                         : PeerTable::reference_route(peer, route),
                       .targets = targets,
                       .arguments = select_arguments(gather.request.arguments, targets),
                       .operation = gather.request.operation,
                       .proxy_depth = is_proxy ? gather.request.proxy_depth + 1 : 0,
                       .is_host_lost = is_proxy && is_host_lost(gather, route),
                       .is_overdue = is_proxy && gather.overdue.includes(targets),
                       .skips_stragglers = gather.request.skips_stragglers,
                       .send_time = now.time_since_epoch(),
                       .expiry = gather.request.expiry});
  gather.attempts.push_back({.route = route,
                             .proxy = is_proxy ? peer.daemon : nullptr,
                             .link = link,
                             .awaited = targets,
                             .send_time = peers_.get_running_time(now),
                             .response = {environment_, link}});
  if (peer.monitor.get_state() != LinkState::kResponsive)
    peers_.request_tick(now + timing_.get_tick_interval() / 2);
}

void Router::repeat_attempt(Gather& gather, size_t index, const RangeSet& targets) {
  const RoutePointer route = gather.attempts[index].route;
  if (gather.attempts[index].proxy) {
    bypass_relay(gather, route, targets);
  } else {
    dispatch_to_peer(gather, route, targets);
  }
}

RangeSet Router::find_unhedged_targets(const Gather& gather, size_t index, const RangeSet& targets) {
  RangeSet unhedged = targets & gather.pending;
  if (!gather.attempts[index].is_hedged) return unhedged;
  while (++index < gather.attempts.size()) unhedged -= gather.attempts[index].awaited;
  return unhedged - gather.refused;
}

bool Router::handle_message(LinkId link, Message& message) {
  Peer* peer = peers_.record_message(link);
  if (peer == nullptr) return false;
  if (const auto start_time = std::exchange(peer->lateness_start, std::nullopt)) {
    // The hedge was needless, even if it has ended the gather.
    const Duration silence = peer->monitor.get_message_time() - *start_time;
    if (silence < timing_.hedge_delay) hedge_policy_.record_silence(silence);
  }
  if (auto* reply = std::get_if<Reply>(&message)) {
    handle_reply(*peer, *reply);
  } else if (auto* report = std::get_if<HealthReport>(&message)) {
    peers_.handle_report(*peer, std::move(*report));
  } else if (const auto* query = std::get_if<ClockQuery>(&message)) {
    send_message(environment_, link,
                 ClockReply{query->child_time, environment_.get_time().time_since_epoch()});
  }
  return true;
}

void Router::handle_reply(Peer& peer, Reply& reply) {
  // The keepalive of a gather that has ended here also stands for the link's other requests.
  const Duration previous_reply_time = std::exchange(peer.reply_time, peer.monitor.get_message_time());
  const auto position = gathers_.find(reply.attempt.gather);
  const size_t index = reply.attempt.index;
  if (position == gathers_.end() || index >= position->second.attempts.size()) return;
  Gather& gather = position->second;
  Attempt& attempt = gather.attempts[index];
  // A reply counts only on the link of its attempt: attempt IDs restart with each incarnation of a parent.
  if (attempt.link != peer.link) return;
  if (attempt.route->role == Role::kRelay) {
    const Duration silence = peer.reply_time - (attempt.has_reply ? previous_reply_time : attempt.send_time);
    hedge_policy_.record_silence(silence);
    if (role_ == Role::kFrontEnd && peer.monitored_route && silence > 2 * timing_.get_keepalive_interval())
      late_relays_.insert(peer.daemon->id);
    attempt.has_reply = true;
  } else if (gather.sample.includes(reply.result.covered)) {
    cut_off_nodes_ |= reply.result.covered;
  }
  const bool has_new_stragglers = attempt.stragglers != reply.stragglers;
  if (has_new_stragglers) attempt.stragglers = std::move(reply.stragglers);
  RangeSet given_up = std::exchange(reply.result.unreachable, {});
  gather.refused |= given_up;
  given_up |= reply.declined;
  attempt.awaited -= reply.result.covered;
  attempt.awaited -= given_up;
  if (attempt.awaited.empty()) attempt.response = {};
  if (!reply.declined.empty()) {
    if (attempt.proxy) peer.overload_end = peer.reply_time + timing_.heartbeat_interval;
    const RoutePointer route = attempt.route;
    bypass_relay(gather, route, find_unhedged_targets(gather, index, reply.declined));
  }

  // Invariant: each target is delivered once. A hedged or retried attempt and the original can both cover a
  // node. A merged state cannot be split, so one that overlaps an accepted state is discarded whole.
  const bool has_overlap = !gather.pending.includes(reply.result.covered);
  if (has_overlap) {
    ++counters_.discarded_reply_count;
    // If both an attempt and its hedge were repeated, their replies would keep overlapping.
    if (gather.attempts[index].is_hedged) {
      gather.attempts[index].discarded |= reply.result.covered;
    } else {
      repeat_attempt(gather, index, reply.result.covered & gather.pending);
    }
    given_up |= std::exchange(reply.result, {}).covered;
  }
  deliver_result(gather, std::move(reply.result), given_up);
  if (gather.hedged_relay && (gather.hedged_relay->nodes & gather.pending).empty() &&
      peers_.use_peer(std::exchange(gather.hedged_relay, nullptr)).is_bypassed) {
    hedge_policy_.record_success();
  }
  if (has_new_stragglers) update_stragglers(gather);
  if (gather.pending.empty()) gathers_.erase(position);
}

RangeSet Router::find_abandoned_targets(const Gather& gather, const RangeSet& targets) {
  RangeSet abandoned = targets & gather.pending;
  for (const Attempt& attempt : gather.attempts) {
    if (abandoned.empty()) break;
    abandoned -= attempt.awaited;
  }
  return abandoned;
}

RangeSet Router::retry_abandoned_targets(Gather& gather, RangeSet targets) {
  for (size_t index = 0; index < gather.attempts.size(); ++index) {
    const RangeSet discarded = gather.attempts[index].discarded & targets;
    if (discarded.empty()) continue;
    gather.attempts[index].discarded -= discarded;
    repeat_attempt(gather, index, discarded);
    targets = find_abandoned_targets(gather, targets);
  }
  if (role_ != Role::kFrontEnd) return targets;
  const RangeSet unconfirmed = confirm_failures(gather, targets & gather.refused);
  targets = find_abandoned_targets(gather, targets);
  // Invariant: before its deadline, an operation loses a node only on evidence that the node has failed.
  gather.deferred |= ((targets & gather.request.route->nodes) - gather.refused) | unconfirmed;
  return targets - gather.deferred;
}

void Router::retry_deferred_targets(Gather& gather) {
  if (gather.deferred.empty()) return;
  const RangeSet targets = find_abandoned_targets(gather, std::exchange(gather.deferred, {}));
  if (const Duration now = peers_.get_running_time(); now >= gather.retry_time) {
    gather.retry_time = now + timing_.get_keepalive_interval();
    dispatch_to_children(gather, *gather.request.route, targets - gather.refused);
  }
  deliver_result(gather, {}, targets);
}

void Router::deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates) {
  gather.pending -= result.covered;
  gather.sample -= result.covered;
  // Invariant: a node is given up only once every attempt has given it up.
  RangeSet given_up = find_abandoned_targets(gather, candidates);
  if (!given_up.empty()) given_up = retry_abandoned_targets(gather, std::move(given_up));
  if (result.covered.empty() && given_up.empty()) return;
  if (!given_up.empty()) {
    gather.pending -= given_up;
    result.unreachable = given_up & gather.refused;
    given_up -= result.unreachable;
  }
  on_result_(gather.id, std::move(result), given_up, gather.pending.empty());
}

void Router::retry_failed_attempts(Gather& gather) {
  RangeSet retried;
  for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
    Attempt& attempt = gather.attempts[index];
    if (attempt.awaited.empty()) continue;
    const Peer& peer = peers_.use_peer(attempt.get_receiver());
    const bool awaits_host =
        attempt.has_sample && peer.monitor.is_silent() && (!attempt.is_hedged || !attempt.withheld.empty());
    if (peer.link == attempt.link && (is_usable(gather, peer) || awaits_host)) continue;
    ++counters_.retry_count;
    if (attempt.route->role == Role::kRelay && peer.health != Health::kUp)
      log_event("bypassing the relay at {}, which is {}", peer.daemon->address, get_health_name(peer.health));
    const RangeSet targets = attempt.end();
    repeat_attempt(gather, index, find_unhedged_targets(gather, index, targets));
    retried |= targets;
  }
  deliver_result(gather, {}, retried);
}

void Router::handle_link_closed(LinkId link, const Error& error) {
  if (!peers_.handle_link_closed(link, error)) return;
  for (auto& [id, gather] : gathers_) retry_failed_attempts(gather);
  std::erase_if(gathers_, [](const auto& entry) { return entry.second.pending.empty(); });
}

void Router::advance_time() {
  if (!peers_.start_tick()) return;
  for (auto& [id, gather] : gathers_) probe_awaited_peers(gather);
  peers_.check_peers();
  host_sampler_.remove_unused_samples();
  if (std::ranges::all_of(gathers_, [](const auto& entry) { return entry.second.stragglers.silent.empty(); }))
    mass_silence_start_.reset();
  const TimePoint now = environment_.get_time();
  const Duration interval = timing_.get_tick_interval();
  for (auto& [id, gather] : gathers_) {
    retry_failed_attempts(gather);
    hedge_relays(gather);
    retry_deferred_targets(gather);
    if (now >= gather.last_hedge_time) {
      gather.last_hedge_time = kNever;
      hedge_last_targets(gather);
    }
    update_stragglers(gather);
    // A tick's delay adds to each level's bypass, which matters only at the start.
    const Duration age = peers_.get_running_time(now) - gather.start_time;
    peers_.request_tick(now + (age < timing_.hedge_delay ? interval / 2 : interval));
  }
  std::erase_if(gathers_, [](const auto& entry) { return entry.second.pending.empty(); });
}

}  // namespace tgfs
