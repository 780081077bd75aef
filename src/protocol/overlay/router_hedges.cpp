// The part of Router that decides when a relay that sends nothing is bypassed, and for which targets.
#include <algorithm>
#include <span>

#include "base/common/event_log.h"
#include "protocol/overlay/router.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxLastTargetCount = 128;
// A hedge of a larger operation would add to the congestion that delays its first attempt.
constexpr size_t kMaxCongestedHedgeBytes = 4096;

}  // namespace

// A node that waits for a slow member replies at its deadline, which leaves no time to bypass a relay. So the
// front end asks the lowest level of the tree that has few enough daemons with pending nodes.
void Router::hedge_last_targets(Gather& gather) {
  const RangeSet targets = gather.pending - gather.stragglers.silent - gather.stragglers.late;
  std::vector<RoutePointer> level{gather.request.route};
  for (bool has_relay = true; has_relay;) {
    has_relay = false;
    std::vector<RoutePointer> next_level;
    for (const RoutePointer& route : level) {
      if (route->role == Role::kNode) next_level.push_back(route);
      for (const RoutePointer& child : route->children) {
        if ((child->nodes & targets).empty()) continue;
        next_level.push_back(child);
        has_relay |= child->role == Role::kRelay;
      }
    }
    if (next_level.size() > kMaxLastTargetCount) break;
    level = std::move(next_level);
  }
  for (const RoutePointer& route : level) {
    if (route != gather.request.route && std::ranges::count(gather.attempts, route, &Attempt::route) == 0)
      dispatch_to_peer(gather, route, route->nodes & targets);
  }
}

// Each level of hung relays gets an equal share of the time limit, and the nodes two shares.
bool Router::is_overdue(const Gather& gather, const Route& route, Duration silence) const {
  if (gather.time_limit <= timing_.suspect_timeout) return false;
  const Duration time_limit = gather.request.node_deadline - environment_.get_time() + silence;
  return silence >=
         std::max(2 * timing_.hedge_delay, time_limit / static_cast<int64_t>(get_height(route) + 2));
}

// A hedge would fetch contents twice over a slow or distant link. The copy that loses stays queued there,
// outside the fetch window, and the replies to other clients wait behind it.
bool Router::may_be_in_transit(const Gather& gather, const Peer& peer, const Route& route,
                               Duration silence) const {
  if (!gather.request.is_fetch || gather.time_limit <= timing_.suspect_timeout ||
      is_overdue(gather, route, silence))
    return false;
  // Its reply may also be queued behind those to earlier requests.
  const Duration link_silence = std::min(silence, peers_.get_running_time() - peer.reply_time);
  return link_silence + timing_.hedge_delay < 3 * peers_.get_max_round_trip_time() ||
         environment_.is_link_congested(peer.link);
}

bool Router::has_responsive_ancestor(const Gather& gather, size_t index) {
  const RangeSet targets = gather.attempts[index].awaited & gather.pending;
  return std::ranges::any_of(std::span(gather.attempts).first(index), [&](const Attempt& attempt) {
    if (!attempt.is_hedged || !attempt.awaited.includes(targets)) return false;
    const Peer& peer = peers_.use_peer(attempt.get_receiver());
    return !peer.is_bypassed && !peer.monitor.is_silent() &&
           peers_.get_running_time() - peer.monitor.get_message_time() < hedge_policy_.get_delay();
  });
}

void Router::hedge_relays(Gather& gather) {
  for (size_t index = 0, count = gather.attempts.size(); index < count; ++index) {
    gather.attempts[index].is_host_silent = false;
    if (is_hedge_due(gather, index)) hedge_attempt(gather, index);
  }
}

bool Router::is_hedge_due(Gather& gather, size_t index) {
  Attempt& attempt = gather.attempts[index];
  if (attempt.awaited.empty() || attempt.route->role != Role::kRelay ||
      (attempt.is_hedged && attempt.withheld.empty()))
    return false;
  const TimePoint time = environment_.get_time();
  const Duration now = peers_.get_running_time(time);
  const Peer& peer = peers_.use_peer(attempt.get_receiver());
  const Duration silence = now - attempt.get_progress_time(peer);
  // Another operation's hedge has already waited for that relay.
  if (!peer.monitor.is_silent() && !(peer.is_bypassed && attempt.has_sample)) {
    const Duration delay = std::max(hedge_policy_.get_delay(), peers_.get_load_delay());
    if (silence < delay) peers_.request_tick(time + delay - silence);
    if (silence < delay || may_be_in_transit(gather, peer, *attempt.route, silence)) return false;
    // Until its host has acknowledged the probe, the cause may be a queue, to which a hedge would add.
    if (silence < timing_.hedge_delay && environment_.get_link_silence(peer.link) > Duration{}) return false;
    if (gather.request.operation.size() > kMaxCongestedHedgeBytes &&
        environment_.is_link_congested(peer.link)) {
      attempt.send_time = now;
      return false;
    }
  }
  // That relay makes its own bypasses. A needless hedge would otherwise cause one for each level below it.
  return !has_responsive_ancestor(gather, index);
}

bool Router::sample_host(const Gather& gather, const RoutePointer& route, const RangeSet& colocated) {
  return !gather.request.is_recheck && colocated.size() > HostSampler::kMaxUnsampledNodeCount &&
         (host_sampler_.has_sample(peers_.use_peer(route)) || host_sampler_.start_sample(*route, colocated));
}

// Invariant: while a whole host is slow, it gets no further work. The operation awaits its nodes anyway, so a
// bypass to the relay's children on other hosts would end it no sooner.
RangeSet Router::select_hedge_targets(Gather& gather, size_t index, const RangeSet& targets) {
  Attempt& attempt = gather.attempts[index];
  const Peer& peer = peers_.use_peer(attempt.get_receiver());
  const bool is_long_overdue = gather.overdue.includes(targets);
  if (attempt.proxy || (is_long_overdue && !peer.monitor.is_silent())) return targets;
  if (!attempt.colocated) attempt.colocated = find_colocated_daemons(*attempt.route, targets);
  const RangeSet colocated = *attempt.colocated & targets;
  if (!sample_host(gather, attempt.route, colocated)) return targets;
  attempt.has_sample = true;
  const HostState state = host_sampler_.check_host(peer);
  if (state == HostState::kResponsive) return targets;
  const Duration silence = peers_.get_running_time() -
                           std::min(attempt.get_progress_time(peer), host_sampler_.get_start_time(peer));
  const bool skips_stragglers = gather.request.skips_stragglers;
  const Duration max_silence = std::min(
      skips_stragglers ? 2 * timing_.hedge_delay : timing_.heartbeat_interval, gather.time_limit / 4);
  attempt.is_host_silent = state == HostState::kSilent;
  if (!attempt.is_host_silent && silence >= max_silence) {
    // Unlike a host's silence, the pause of some daemons proves nothing about the others, so each is asked.
    gather.overdue |= targets;
    return targets;
  }
  if (skips_stragglers || is_long_overdue) return targets - colocated;
  if (!peer.monitor.is_silent() || silence < max_silence * 2 / 5) return {};
  gather.overdue |= targets - colocated;
  return targets - colocated;
}

void Router::hedge_attempt(Gather& gather, size_t index) {
  const TimePoint time = environment_.get_time();
  const Duration now = peers_.get_running_time(time);
  Attempt& attempt = gather.attempts[index];
  const RoutePointer route = attempt.route;
  Peer& peer = peers_.use_peer(attempt.get_receiver());
  const bool is_silent = peer.monitor.is_silent();
  const bool has_sample = !attempt.proxy && host_sampler_.has_sample(peer);
  const Duration silence = now - attempt.get_progress_time(peer);
  RangeSet targets = attempt.awaited & gather.pending;
  if (attempt.is_hedged) targets = targets & attempt.withheld;
  if (targets.empty()) return;
  // Under load, a daemon responds late to many operations. One that hangs responds to none.
  const bool is_long_overdue =
      !attempt.proxy && now - peer.monitor.get_message_time() >= timing_.heartbeat_interval &&
      (gather.overdue.includes(targets) ||
       (!gather.request.is_health_check && silence >= timing_.heartbeat_interval + peers_.get_load_delay()));
  const bool is_urgent =
      is_long_overdue || (!gather.request.is_health_check && is_overdue(gather, *route, silence));
  // Load hardly silences a host, and an earlier hedge or sample has already passed the backoff.
  const bool may_be_overloaded = !peer.is_bypassed && !is_silent;
  const bool needs_backoff = may_be_overloaded && !has_sample;
  const bool can_open_links =
      now >= attempt.next_hedge_time && (peer.is_bypassed || hedge_policy_.has_link_tokens(time, is_silent));
  // A relay that resumes answers its heartbeats at once, and a request only with its first keepalive.
  if (std::exchange(attempt.has_sample, false) && !has_sample && !is_silent && !is_urgent) {
    attempt.next_hedge_time = now + hedge_policy_.get_delay();
    return;
  }
  if (!has_sample && (!can_open_links || (needs_backoff && !is_urgent && hedge_policy_.has_backoff(time))))
    return;
  const RangeSet hedged = select_hedge_targets(gather, index, targets);
  if (hedged.empty() && needs_backoff) hedge_policy_.record_hedge(time);
  if (hedged.empty() || !can_open_links) return;
  if (is_long_overdue && !is_silent) gather.overdue |= hedged;
  if (!bypass_relay(gather, route, hedged, is_urgent)) {
    attempt.next_hedge_time = now + timing_.hedge_delay;
    // The parent has other proxies.
    if (role_ == Role::kRelay && is_silent) deliver_result(gather, {}, attempt.end());
    return;
  }
  if (needs_backoff) hedge_policy_.record_hedge(time);
  if (may_be_overloaded) {
    gather.hedged_relay = route;
    peer.lateness_start = now - silence;
  }
  ++counters_.hedge_count;
  log_event("bypassing the relay at {}, which is silent for {}", peer.daemon->address,
            format_duration(std::chrono::floor<std::chrono::milliseconds>(silence)));
  gather.attempts[index].is_hedged = true;
  gather.attempts[index].withheld = targets - hedged;
  peer.is_bypassed = true;
}

}  // namespace tgfs
