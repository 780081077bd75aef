// The part of Router that finds the daemons from which an operation gets no response.
#include <algorithm>

#include "protocol/overlay/router.h"

namespace tgfs {
namespace {

// Late nodes get this fraction of the bypass links, which leaves most of the sample to silent ones.
constexpr size_t kLateSampleDivisor = 8;
// If more nodes of one parent are overdue together, the probable cause is load.
constexpr int64_t kMaxEarlyProbeCount = 8;

// Returns those of `targets` that have no ancestor among `relays`.
RangeSet find_nodes_outside(const Route& route, RangeSet targets, const RangeSet& relays) {
  for (const RoutePointer& child : route.children) {
    if (child->role == Role::kNode || (child->nodes & targets).empty()) continue;
    targets = relays.contains(child->id) ? targets - child->nodes
                                         : find_nodes_outside(*child, std::move(targets), relays);
  }
  return targets;
}

}  // namespace

// A node with a slow member responds to the probe, and gets the next one later.
void Router::probe_awaited_peers(Gather& gather) {
  const Duration now = peers_.get_running_time();
  // A probe and its response cost a busy host as much as the request.
  const bool may_be_loaded = !gather.request.skips_stragglers &&
                             gather.time_limit > timing_.suspect_timeout &&
                             std::ranges::count_if(gather.attempts, [](const Attempt& attempt) {
                               return !attempt.awaited.empty() && attempt.route->role == Role::kNode;
                             }) > kMaxEarlyProbeCount;
  const Duration min_node_delay =
      may_be_loaded ? timing_.hedge_delay * 3 / 2 : std::min(timing_.hedge_delay / 2, gather.time_limit / 4);
  for (const Attempt& attempt : gather.attempts) {
    if (attempt.awaited.empty()) continue;
    Peer& peer = peers_.use_peer(attempt.get_receiver());
    peer.is_awaited = true;
    const Duration delay = peer.daemon->role == Role::kRelay
                               ? timing_.get_keepalive_interval() * 3 / 2
                               : std::max(min_node_delay, (now - attempt.send_time) / 2);
    const Duration quiet_time = now - std::max(attempt.send_time, peer.monitor.get_message_time());
    // Probes add to the load that may be the cause of the delay.
    if (!peer.monitor.has_probe() &&
        (!peer.monitor.has_response() || quiet_time >= delay + peers_.get_load_delay()))
      peers_.send_heartbeat(peer);
  }
}

void Router::update_stragglers(Gather& gather) {
  if (gather.pending.empty()) return;
  Stragglers stragglers = collect_stragglers(gather);
  if (role_ == Role::kFrontEnd) confirm_stragglers(gather, stragglers);
  if (stragglers == gather.stragglers) return;
  gather.stragglers = std::move(stragglers);
  on_stragglers_(gather.id, gather.stragglers);
}

// Invariant: a node is a straggler only if each attempt that has a current view of it says so. A relay's view
// is current while its keepalives arrive, so a relay that is cut off is no witness.
Stragglers Router::collect_stragglers(const Gather& gather) {
  const Duration now = peers_.get_running_time();
  Stragglers stragglers;
  RangeSet responsive;
  for (const Attempt& attempt : gather.attempts) {
    if (attempt.awaited.empty() && !attempt.is_hedged) continue;
    const Peer& peer = peers_.use_peer(attempt.get_receiver());
    const NodeId id = peer.daemon->id;
    const Duration silence = now - attempt.get_progress_time(peer);
    if (peer.monitor.is_silent()) {
      stragglers.silent.insert(id);
      stragglers.unobserved |= attempt.awaited;
      if (attempt.is_host_silent)
        stragglers.silent |= attempt.colocated.value() - (attempt.route->nodes - attempt.awaited);
    } else if (peer.daemon->role == Role::kNode) {
      if (peer.monitor.is_late()) {
        stragglers.late.insert(id);
      } else if (peer.monitor.get_message_time() <= attempt.send_time &&
                 (gather.late_sample.contains(id) || gather.overdue.contains(id))) {
        // A node that is in doubt counts as responsive only after a message.
        stragglers.unobserved.insert(id);
      } else {
        responsive.insert(id);
      }
    } else if (attempt.has_reply && !attempt.awaited.empty() && silence < timing_.hedge_delay) {
      const auto& [silent, late, unobserved] = attempt.stragglers;
      stragglers.silent |= silent;
      stragglers.late |= late;
      stragglers.unobserved |= unobserved;
      responsive |= attempt.awaited - silent - late - unobserved;
    } else if (silence >= 2 * timing_.hedge_delay || gather.overdue.includes(attempt.awaited)) {
      stragglers.unobserved |= attempt.awaited;
      if (peer.monitor.is_late()) stragglers.unobserved.insert(id);
    }
  }
  if (stragglers.empty()) return stragglers;
  responsive |= gather.request.targets - gather.pending;
  stragglers.late -= responsive;
  stragglers.silent -= responsive | stragglers.late;
  stragglers.unobserved -= responsive | stragglers.late | stragglers.silent;
  return stragglers;
}

void Router::confirm_stragglers(Gather& gather, Stragglers& stragglers) {
  const Duration now = peers_.get_running_time();
  gather.lasting_late = gather.lasting_late & stragglers.late;
  if (stragglers.empty()) return;
  const GatherRequest& request = gather.request;
  // A sampled node's reply would make this daemon discard the merged one of its relay. So a host that has
  // only stalled gets half of the time until a verdict, before any of its nodes is dialed.
  const RangeSet undialed = (stragglers.silent & gather.pending) - gather.dialed;
  const bool is_mass_silence = undialed.size() > timing_.max_bypass_link_count / 2;
  if (is_mass_silence && !mass_silence_start_) mass_silence_start_ = now;
  const bool may_be_stalled =
      is_mass_silence &&
      now - *mass_silence_start_ < std::min(timing_.get_host_timeout() / 2, gather.time_limit / 8);
  if (!undialed.empty() && !request.is_recheck && (!may_be_stalled || request.skips_stragglers)) {
    RangeSet unconfirmed = confirm_failures(gather, undialed);
    // The loss of a subtree does not explain the other nodes, so it must not use up their links.
    if (const RangeSet nodes = undialed - gather.dialed;
        !may_be_stalled && !nodes.empty() && peers_.check_connectivity()) {
      dial_sample(gather, *request.route, find_nodes_outside(*request.route, nodes, stragglers.silent),
                  timing_.max_front_end_bypass_link_count / 2, gather.sample);
    }
    unconfirmed |= undialed & gather.dialed;  // The next tick has the evidence of their new attempts.
    stragglers.silent -= unconfirmed;
    stragglers.unobserved |= unconfirmed;
  }
  // A relay whose own firewall drops its output can take a healthy node for late.
  if (!gather.lasting_late.empty() && now - gather.lateness_start >= timing_.heartbeat_interval &&
      !request.is_recheck) {
    dial_sample(gather, *request.route, std::exchange(gather.lasting_late, {}),
                timing_.max_bypass_link_count / kLateSampleDivisor, gather.late_sample);
  }
  if (gather.lasting_late.empty()) {
    gather.lasting_late = stragglers.late - gather.dialed;
    gather.lateness_start = now;
  }
  // Invariant: the front end's own loss of the network is no evidence about a daemon. If all daemons are
  // silent, only its own children fail, as if they were late.
  if (!stragglers.silent.empty() && !peers_.check_connectivity()) {
    const RangeSet silent = std::exchange(stragglers.silent, {});
    stragglers.unobserved = {};
    for (const RoutePointer& child : request.route->children) {
      if (request.is_health_check && child->role == Role::kNode) stragglers.late |= child->nodes & silent;
    }
  }
}

// Invariant: a relay's failure to reach a node may be the relay's own, so the front end tries too. A lost
// rack costs it only a bounded sample of links. The other nodes count as failed once the whole sample has.
RangeSet Router::confirm_failures(Gather& gather, const RangeSet& targets) {
  const RangeSet doubted = targets - gather.dialed;
  if (role_ != Role::kFrontEnd || gather.request.is_recheck || doubted.empty()) return {};
  // The links of bypasses and of other operations show nothing about these nodes, so one is always tried.
  if (gather.sample.empty())
    dial_sample(gather, *gather.request.route, RangeSet::from_value(doubted.front()), SIZE_MAX,
                gather.sample);
  dial_sample(gather, *gather.request.route, doubted - gather.dialed, timing_.max_bypass_link_count / 2,
              gather.sample);
  const bool is_undecided = std::ranges::any_of(gather.attempts, [&](const Attempt& attempt) {
    return !attempt.awaited.empty() && gather.sample.contains(attempt.route->id) &&
           !peers_.use_peer(attempt.route).monitor.is_silent();
  });
  return is_undecided ? doubted - gather.dialed : RangeSet();
}

bool Router::dial_sample(Gather& gather, const Route& route, const RangeSet& targets, size_t max_link_count,
                         RangeSet& sample) {
  for (const RoutePointer& child : route.children) {
    const RangeSet nodes = child->nodes & targets;
    if (nodes.empty()) continue;
    if (child->role == Role::kRelay) {
      if (!dial_sample(gather, *child, nodes, max_link_count, sample)) return false;
      continue;
    }
    if (!peers_.reserve_peer(child, max_link_count)) return false;
    sample |= nodes;
    dispatch_to_peer(gather, child, nodes);
  }
  return true;
}

}  // namespace tgfs
