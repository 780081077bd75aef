#include "protocol/overlay/router.h"

#include <algorithm>
#include "base/common/event_log.h"

namespace tgfs {
namespace {

// Each level keeps this fraction of the remaining time for the reply's way back.
constexpr int kBudgetMarginDivisor = 256;
constexpr uint64_t kMaxStragglerCount = 128;
// A hedge of a larger operation would add to the congestion that delays its first attempt.
constexpr size_t kMaxCongestedHedgeBytes = 4096;

size_t get_height(const Route& route) {
  size_t height = 0;
  for (const Route* level = &route; !level->children.empty(); level = level->children.front().get()) ++height;
  return height;
}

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

Router::Router(Environment& environment, Role role, const Timing& timing, const SessionState& session,
               ResultHandler on_result)
    : environment_(environment),
      role_(role),
      timing_(timing),
      on_result_(std::move(on_result)),
      peers_(environment, timing, session),
      hedge_policy_(timing) {}

void Router::start_gather(GatherId id, GatherRequest request) {
  const TimePoint now = environment_.get_time();
  if (gathers_.empty()) {
    last_tick_ = now;
    next_tick_ = now + std::min(timing_.hedge_delay, timing_.heartbeat_interval / 4);
  }
  next_tick_ = std::min(next_tick_, now + request.min_probe_timeout / 2);
  if (!request.is_health_check) hedge_policy_.record_operation();
  Gather& gather = gathers_[id];
  gather.id = id;
  gather.pending = request.targets;
  gather.budget = request.node_deadline - now;
  gather.probe_timeout = std::max(gather.budget / 4, request.min_probe_timeout);
  if (role_ == Role::kFrontEnd && gather.budget > timing_.suspect_timeout)
    gather.straggler_time = request.node_deadline - timing_.hedge_delay;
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

bool Router::is_usable(const Gather& gather, const Peer& peer) const {
  // A short timeout must not bypass relays faster than the HedgePolicy allows.
  const Duration probe_timeout = peer.daemon->role == Role::kRelay && !peer.is_slow
                                     ? std::max(gather.probe_timeout, timing_.get_min_probe_timeout())
                                     : gather.probe_timeout;
  return peer.health == Health::kUp && peer.link_fault != LinkFault::kNoResources &&
         peer.probe_age <= probe_timeout;
}

void Router::dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets) {
  for (const RoutePointer& child : route.children) __builtin_prefetch(&child->nodes);
  for (const RoutePointer& child : route.children) dispatch_to_peer(gather, child, child->nodes & targets);
}

void Router::dispatch_to_peer(Gather& gather, const RoutePointer& route, const RangeSet& targets) {
  if (targets.empty()) return;
  Peer& peer = peers_.use_peer(route);
  if (route->role == Role::kNode) {
    peers_.drop_stale_suspicion(peer, gather.request.is_health_check);
    if (role_ == Role::kFrontEnd) gather.dialed |= targets;
  }
  if (is_usable(gather, peer)) {
    const size_t index = gather.attempts.size();
    send_request(gather, route, peer, targets);
    if (peer.is_slow && !may_be_in_transit(gather, peer, *route, {}) && bypass_relay(gather, route, targets))
      gather.attempts[index].is_hedged = true;
  } else if (route->role == Role::kRelay) {
    bypass_relay(gather, route, targets);
  } else if (peer.link_fault != LinkFault::kNoResources) {
    // Invariant: a daemon that hears from nobody is no witness of the failure of another's child.
    const bool is_host_silent = peers_.is_host_silent(peer);
    if (peer.monitored_route || peer.health == Health::kDown || !peers_.is_isolated() || !is_host_silent)
      gather.failed |= targets;
    if (peer.health == Health::kDown || is_host_silent) gather.disconnected |= targets;
  }
}

bool Router::bypass_relay(Gather& gather, const RoutePointer& route, const RangeSet& targets,
                          bool is_urgent) {
  if (targets.empty()) return true;
  if (!peers_.reserve_peers(*route, targets, timing_.max_bypass_link_count)) {
    // Relays with different plans can form a cycle.
    Peer* proxy = gather.request.proxy_depth < kMaxTreeDepth ? peers_.choose_proxy(*route) : nullptr;
    if (proxy != nullptr) {
      send_request(gather, route, *proxy, targets);
      return true;
    }
    if (role_ != Role::kFrontEnd || !reserve_front_end_links(gather, route, targets, is_urgent)) return false;
  }
  // The levels of one machine fall silent together, so the time to descend them counts for their probes.
  const Duration host_silence = get_host_silence(gather, route);
  for (const RoutePointer& child : route->children) {
    if (get_host(child->address) != get_host(route->address) || (child->nodes & targets).empty()) continue;
    if (Peer& peer = peers_.use_peer(child); peer.link == kNoLink) peer.prior_host_silence = host_silence;
  }
  dispatch_to_children(gather, *route, targets);
  return true;
}

// The front end has no parent to leave targets to, so it has a higher bound, and none behind a crashed relay.
// Behind one that it has given up, only the links that nobody has answered count.
bool Router::reserve_front_end_links(const Gather& gather, const RoutePointer& route, const RangeSet& targets,
                                     bool is_urgent) {
  const Peer& relay = peers_.use_peer(route);
  const size_t max_count = timing_.max_front_end_bypass_link_count;
  if (relay.health == Health::kDown) return true;
  // An expired probe alone may be due to the front end's own backlog.
  const bool has_failed =
      relay.health == Health::kSuspect || (!is_usable(gather, relay) && peers_.is_host_silent(relay));
  if (!has_failed) return peers_.reserve_peers(*route, targets, is_urgent ? max_count : max_count / 2);
  // Each level leaves links to those below it, so some paths reach the nodes.
  return peers_.reserve_peers(
      *route, targets, peers_.get_connected_count() + max_count / 2 + max_count / 2 / get_height(*route));
}

Duration Router::get_host_silence(const Gather& gather, const RoutePointer& route) const {
  return route == gather.request.route ? gather.request.host_silence : peers_.get_host_silence(*route);
}

void Router::send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets) {
  const LinkId link = peers_.connect_peer(peer);
  const TimePoint now = environment_.get_time();
  const Duration remaining = std::max(gather.request.node_deadline - now, Duration{});
  const bool is_proxy = peer.daemon->incarnation != route->incarnation;
  send_message(environment_, link,
               Request{.incarnation = peer.daemon->incarnation,
                       .attempt = {gather.id, static_cast<uint32_t>(gather.attempts.size())},
                       .budget = remaining - remaining / kBudgetMarginDivisor,
                       .route = is_proxy ? RouteReference{route->digest, encode_route(*route)}
                                         : PeerTable::reference_route(peer, route),
                       .targets = targets,
                       .arguments = select_arguments(gather.request.arguments, targets),
                       .operation = gather.request.operation,
                       .proxy_depth = is_proxy ? gather.request.proxy_depth + 1 : 0,
                       .host_silence = is_proxy ? get_host_silence(gather, route) : Duration{},
                       .send_time = now.time_since_epoch(),
                       .min_probe_timeout = gather.request.min_probe_timeout});
  gather.attempts.push_back({.route = route,
                             .proxy = is_proxy ? peer.daemon : nullptr,
                             .link = link,
                             .awaited = targets,
                             .send_time = get_running_time(now),
                             .response = {environment_, link}});
  // A relay whose nodes answer in time needs no tick.
  if (route->role == Role::kRelay || !peer.has_answered || peer.probe_age)
    next_tick_ = std::min(next_tick_, now + get_tick_interval());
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
  return unhedged - gather.failed;
}

bool Router::handle_message(LinkId link, Message& message) {
  Peer* peer = peers_.record_message(link);
  if (peer == nullptr) return false;
  if (auto* reply = std::get_if<Reply>(&message)) {
    handle_reply(*peer, *reply);
  } else if (auto* report = std::get_if<HealthReport>(&message)) {
    peers_.handle_report(*peer, std::move(*report));
  }
  return true;
}

void Router::handle_reply(Peer& peer, Reply& reply) {
  const auto position = gathers_.find(reply.attempt.gather);
  const size_t index = reply.attempt.index;
  if (position == gathers_.end() || index >= position->second.attempts.size()) return;
  Gather& gather = position->second;
  Attempt& attempt = gather.attempts[index];
  // A reply counts only on the link of its attempt: attempt IDs restart with each incarnation of a parent.
  if (attempt.link != peer.link) return;
  if (attempt.route->role == Role::kRelay) {
    const Duration time = get_running_time(environment_.get_time());
    hedge_policy_.record_silence(time - attempt.get_progress_time(peer));
    attempt.has_reply = true;
    peer.last_reply_time = time;
  }
  const RangeSet unreachable = std::exchange(reply.result.unreachable, {});
  // Invariant: a relay that may have been cut off is no witness of a node's failure.
  (peer.is_recovering() ? reply.declined : gather.failed) |= unreachable;
  gather.disconnected |= std::exchange(reply.result.disconnected, {});
  if (attempt.is_confirmation) {
    cut_off_nodes_ |= reply.result.covered;
    gather.has_cut_off_node = true;
  }
  RangeSet given_up = unreachable | reply.declined;
  attempt.awaited -= reply.result.covered;
  attempt.awaited -= given_up;
  if (attempt.awaited.empty()) attempt.response = {};
  if (!reply.declined.empty()) {
    if (attempt.proxy) peer.overload_time_left = timing_.heartbeat_interval;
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
      peers_.use_peer(std::exchange(gather.hedged_relay, nullptr)).is_slow) {
    hedge_policy_.record_success();
  }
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
  if (const RangeSet doubted =
          (targets & gather.failed & gather.disconnected) - gather.dialed - gather.request.confirmed_failures;
      !doubted.empty()) {
    confirm_failures(gather, *gather.request.route, doubted);
    targets = find_abandoned_targets(gather, targets);
    // Those without a link fail as soon as all that had one have failed.
    const auto is_confirming = [](const Attempt& attempt) {
      return attempt.is_confirmation && !attempt.awaited.empty();
    };
    if (gather.has_cut_off_node || std::ranges::any_of(gather.attempts, is_confirming)) {
      gather.unconfirmed |= doubted - gather.dialed;
      targets -= gather.unconfirmed;
    }
  }
  // Invariant: before its deadline, an operation loses a node only on evidence that the node has failed.
  gather.deferred |= (targets & gather.request.route->nodes) - gather.failed;
  return targets - gather.deferred;
}

void Router::retry_deferred_targets(Gather& gather) {
  if (gather.deferred.empty() || running_time_ < gather.retry_time) return;
  gather.retry_time = running_time_ + timing_.get_keepalive_interval();
  const RangeSet targets = find_abandoned_targets(gather, std::exchange(gather.deferred, {}));
  dispatch_to_children(gather, *gather.request.route, targets);
  deliver_result(gather, {}, targets);
}

// Invariant: a relay's failure to connect to a node may be the relay's own, so the front end tries too. A
// lost rack costs it only a bounded number of unanswered links.
bool Router::confirm_failures(Gather& gather, const Route& route, const RangeSet& targets) {
  for (const RoutePointer& child : route.children) {
    const RangeSet nodes = child->nodes & targets;
    if (nodes.empty()) continue;
    if (child->role == Role::kRelay) {
      if (!confirm_failures(gather, *child, nodes)) return false;
    } else {
      // The unanswered links of bypasses show nothing about these nodes, so one of them is always tried.
      if (!peers_.reserve_peer(child, timing_.max_bypass_link_count / 2) &&
          std::ranges::any_of(gather.attempts, &Attempt::is_confirmation))
        return false;
      const size_t index = gather.attempts.size();
      dispatch_to_peer(gather, child, nodes);
      if (index < gather.attempts.size()) gather.attempts[index].is_confirmation = true;
    }
  }
  return true;
}

// A node that waits for a slow member replies at its deadline, which leaves no time to bypass a relay. So the
// front end asks the lowest level of the tree that has few enough daemons with pending nodes.
void Router::hedge_stragglers(Gather& gather) {
  std::vector<RoutePointer> level{gather.request.route};
  for (bool has_relay = true; has_relay;) {
    has_relay = false;
    std::vector<RoutePointer> next_level;
    for (const RoutePointer& route : level) {
      if (route->role == Role::kNode) next_level.push_back(route);
      for (const RoutePointer& child : route->children) {
        if ((child->nodes & gather.pending).empty()) continue;
        next_level.push_back(child);
        has_relay |= child->role == Role::kRelay;
      }
    }
    if (next_level.size() > kMaxStragglerCount) break;
    level = std::move(next_level);
  }
  for (const RoutePointer& route : level) {
    if (route != gather.request.route && std::ranges::count(gather.attempts, route, &Attempt::route) == 0)
      dispatch_to_peer(gather, route, route->nodes & gather.pending);
  }
}

void Router::deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates) {
  gather.pending -= result.covered;
  // Invariant: a node is given up only once every attempt has given it up. A relay that is itself cut off
  // gives up healthy children, whose replies to a hedged attempt may still arrive.
  RangeSet given_up = find_abandoned_targets(gather, candidates);
  if (!given_up.empty()) given_up = retry_abandoned_targets(gather, std::move(given_up));
  if (result.covered.empty() && given_up.empty()) return;
  if (!given_up.empty()) {
    gather.pending -= given_up;
    result.unreachable = given_up & gather.failed;
    result.disconnected = result.unreachable & gather.disconnected;
    given_up -= result.unreachable;
  }
  on_result_(gather.id, std::move(result), given_up, gather.pending.empty());
}

bool Router::has_attempt_failed(const Gather& gather, const Attempt& attempt, const Peer& peer) const {
  // The node's parent has waited already, so its host gets only the time to accept a connection.
  if (attempt.is_confirmation &&
      running_time_ - attempt.send_time >=
          hedge_policy_.get_connect_delay() + peers_.estimate_handshake_time() &&
      peers_.is_host_silent(peer))
    return true;
  return peer.link != attempt.link || !is_usable(gather, peer);
}

void Router::retry_failed_attempts() {
  for (auto& [id, gather] : gathers_) {
    RangeSet retried;
    for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
      Attempt& attempt = gather.attempts[index];
      if (attempt.awaited.empty()) continue;
      const Peer& peer = peers_.use_peer(attempt.get_receiver());
      if (!has_attempt_failed(gather, attempt, peer)) continue;
      ++counters_.retry_count;
      if (attempt.route->role == Role::kRelay && peer.health != Health::kUp)
        log_event("bypassing the relay at {}, which is {}", peer.daemon->address,
                  get_health_name(peer.health));
      const RangeSet targets = std::exchange(attempt.awaited, {});
      attempt.response = {};
      if (!attempt.is_confirmation)
        repeat_attempt(gather, index, find_unhedged_targets(gather, index, targets));
      retried |= targets;
    }
    deliver_result(gather, {}, retried);
  }
  std::erase_if(gathers_, [](const auto& entry) { return entry.second.pending.empty(); });
}

// Each level of hung relays gets an equal share of the budget, and the nodes two shares.
bool Router::is_overdue(const Gather& gather, const Route& route, Duration silence) const {
  if (gather.budget <= timing_.suspect_timeout) return false;
  const Duration budget = gather.request.node_deadline - last_tick_ + silence;
  return silence >= std::max(2 * timing_.hedge_delay, budget / static_cast<int64_t>(get_height(route) + 2));
}

// A hedge would fetch contents twice over a slow or distant link. The copy that loses stays queued there,
// outside the fetch window, and the replies to other clients wait behind it.
bool Router::may_be_in_transit(const Gather& gather, const Peer& peer, const Route& route,
                               Duration silence) const {
  if (!gather.request.is_fetch || gather.budget <= timing_.suspect_timeout ||
      is_overdue(gather, route, silence))
    return false;
  // Its reply may also be queued behind those to earlier requests.
  const Duration link_silence = std::min(silence, running_time_ - peer.last_reply_time);
  return std::max(link_silence, Duration{}) + timing_.hedge_delay < peers_.estimate_handshake_time() ||
         peers_.is_link_congested(peer);
}

// A host answers a new connection within a round trip, so each level of a silent subtree costs only that.
Duration Router::get_silence_limit(const Peer& peer) const {
  if (!peer.has_answered && peers_.is_host_silent(peer)) return hedge_policy_.get_connect_delay();
  return peer.daemon->role == Role::kRelay ? hedge_policy_.get_delay() : timing_.hedge_delay;
}

// A short operation probes in time for the next one to use the result. A bypass has already taken much of it.
Duration Router::get_probe_delay(const Gather& gather, const Peer& peer) const {
  const Duration limit = get_silence_limit(peer);
  if (peer.daemon->role == Role::kRelay || gather.probe_timeout >= 2 * limit) return limit;
  return peer.monitored_route ? gather.probe_timeout / 2 : Duration{};
}

// A peer that is slow but alive answers the probe, and gets the next one later.
void Router::probe_silent_peers(Gather& gather) {
  for (Attempt& attempt : gather.attempts) {
    if (attempt.awaited.empty() || running_time_ < attempt.next_probe_time) continue;
    Peer& peer = peers_.use_peer(attempt.get_receiver());
    if (peer.probe_age || (peer.has_answered &&
                           running_time_ - attempt.get_progress_time(peer) < get_probe_delay(gather, peer)))
      continue;
    attempt.next_probe_time =
        running_time_ +
        (peer.daemon->role == Role::kRelay ? timing_.hedge_delay : timing_.get_min_probe_timeout());
    if (peer.has_answered && peer.daemon->role == Role::kRelay)
      peer.prior_host_silence = get_silence_limit(peer) - timing_.get_keepalive_interval();
    peers_.probe_peer(peer);
  }
}

void Router::hedge_silent_attempts(Gather& gather) {
  for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
    Attempt& attempt = gather.attempts[index];
    if (attempt.awaited.empty() || attempt.route->role != Role::kRelay || attempt.is_hedged ||
        running_time_ < attempt.next_hedge_time)
      continue;
    Peer& peer = peers_.use_peer(attempt.get_receiver());
    const Duration silence = running_time_ - attempt.get_progress_time(peer);
    if (silence < get_silence_limit(peer) || may_be_in_transit(gather, peer, *attempt.route, silence))
      continue;
    if (gather.request.operation.size() > kMaxCongestedHedgeBytes && peers_.is_link_congested(peer)) {
      attempt.send_time = running_time_;
      continue;
    }
    // Load does not silence a host, and another operation's hedge has already opened the links.
    // A probe has aged only if another peer has answered, so this daemon's own network works.
    const bool may_be_overloaded =
        !peer.is_slow && (peer.probe_age <= Duration{} || !peers_.is_host_silent(peer));
    const bool is_urgent = is_overdue(gather, *attempt.route, silence);
    if (may_be_overloaded && !hedge_policy_.can_hedge(last_tick_, is_urgent)) continue;
    const RoutePointer route = attempt.route;
    attempt.next_hedge_time = running_time_ + timing_.hedge_delay;
    if (!bypass_relay(gather, route, attempt.awaited & gather.pending, is_urgent)) continue;
    if (may_be_overloaded) {
      hedge_policy_.record_hedge(last_tick_, route->children.size());
      gather.hedged_relay = route;
      // Its targets are not expected to answer.
      if (gather.request.is_health_check) hedge_policy_.record_success();
    }
    ++counters_.hedge_count;
    log_event("bypassing the relay at {}, which is silent for {}", peer.daemon->address,
              format_duration(std::chrono::floor<std::chrono::milliseconds>(silence)));
    gather.attempts[index].is_hedged = true;
    peer.is_slow = true;
  }
}

void Router::handle_link_closed(LinkId link, const Error& error) {
  peers_.handle_link_closed(link, error);
  if (peers_.take_failure_flag()) retry_failed_attempts();
}

void Router::advance_time() {
  peers_.advance_time();
  if (peers_.take_failure_flag()) retry_failed_attempts();
  const TimePoint now = environment_.get_time();
  if (gathers_.empty() || now < next_tick_) return;
  running_time_ = get_running_time(now);
  last_tick_ = now;
  next_tick_ = now + get_tick_interval();
  for (auto& [id, gather] : gathers_) probe_silent_peers(gather);
  peers_.advance_probes(get_tick_interval());
  for (auto& [id, gather] : gathers_) {
    hedge_silent_attempts(gather);
    retry_deferred_targets(gather);
    if (!gather.unconfirmed.empty()) deliver_result(gather, {}, std::exchange(gather.unconfirmed, {}));
    if (now < gather.straggler_time) continue;
    gather.straggler_time = kNever;
    hedge_stragglers(gather);
  }
  retry_failed_attempts();
}

TimePoint Router::get_wakeup() const {
  return std::min(peers_.get_wakeup(), gathers_.empty() ? kNever : next_tick_);
}

}  // namespace tgfs
