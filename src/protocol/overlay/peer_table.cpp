#include "protocol/overlay/peer_table.h"

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

// In heartbeat intervals. A silent link is replaced, because TCP's retransmission backoff would delay
// recovery long after a partition ends. A connection that a host ignores costs no handshake.
constexpr int kReconnectIntervalCount = 10;
constexpr int kSilentHostReconnectIntervalCount = 2;
constexpr int kUnusedIntervalCount = 10;
constexpr int kRedialIntervalCount = 3;
// Unlike a refusal, a reset does not show that nothing listens.
constexpr int kMaxResetCount = 4;
// A message from any peer shows for twice this many intervals of `advance_probes` that the network works.
constexpr uint32_t kWitnessIntervalCount = 3;
// Bounds the effect of one link's outlier on the detection of all failures.
constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds(500);

void record_recovery(Peer& peer, const Timing& timing) {
  if (peer.daemon->role == Role::kRelay && (peer.silence >= timing.get_max_regular_silence() ||
                                            peer.probe_age >= timing.get_min_probe_timeout() / 2)) {
    peer.recovery_time_left = timing.suspect_timeout;
  }
  peer.clear_silence();
  peer.is_slow = false;
}

}  // namespace

LinkFault classify_link_error(int code) {
  switch (code) {
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOBUFS:
    case EADDRNOTAVAIL:
    case EADDRINUSE:
    case EAGAIN:
      return LinkFault::kNoResources;
    case ENETDOWN:
    case ENETUNREACH:
    case EHOSTDOWN:
    case EHOSTUNREACH:
    case ETIMEDOUT:
    case EPERM:  // These three come from this host's firewall or routing table.
    case EACCES:
    case EINVAL:
      return LinkFault::kNoRoute;
    default:
      return LinkFault::kNone;
  }
}

void PeerTable::set_route(RoutePointer route, const PlanSummary& plan) {
  plan_ = plan;
  is_orphaned_ = false;
  if (route == route_ || (route && route_ && route->digest == route_->digest)) return;
  route_ = std::move(route);
  std::map<uint64_t, RoutePointer> monitored;
  for (const RoutePointer& child : route_ ? route_->children : std::vector<RoutePointer>()) {
    monitored[child->incarnation] = child;
    use_peer(child).daemon = child;  // Releases the subtree of an earlier plan.
  }
  for (auto& [incarnation, peer] : peers_) {
    const RoutePointer previous = std::exchange(peer.monitored_route, monitored[incarnation]);
    if (!previous || !peer.monitored_route || previous->revival_count != peer.monitored_route->revival_count)
      peer.refusal_age.reset();
    // Its last answer may be old.
    if (peer.monitored_route && !previous && std::exchange(peer.has_answered, false)) --connected_count_;
    if (peer.monitored_route && (!previous || previous->digest != peer.monitored_route->digest)) {
      send_heartbeat(peer);
    }
  }
  has_new_report_ = true;
}

void PeerTable::send_heartbeats() {
  for (auto& [incarnation, peer] : peers_) {
    if (peer.monitored_route) send_heartbeat(peer);
  }
}

Peer& PeerTable::use_peer(const RoutePointer& route) {
  const auto [position, is_new] = peers_.try_emplace(route->incarnation);
  Peer& peer = position->second;
  if (is_new) {
    peer.daemon = route;
    peer.handshake_time_left = estimate_handshake_time();
  }
  if (next_tick_ == kNever) next_tick_ = environment_.get_time() + get_tick_interval();
  peer.unused_time = {};
  return peer;
}

bool PeerTable::reserve_peers(const Route& route, const RangeSet& targets, size_t max_count) {
  std::vector<RoutePointer> new_children;
  for (const RoutePointer& child : route.children) {
    if ((child->nodes & targets).empty()) continue;
    if (peers_.contains(child->incarnation)) {
      use_peer(child);
    } else {
      new_children.push_back(child);
    }
  }
  const auto can_add_peers = [&] {
    const size_t count = peers_.size() - (route_ ? route_->children.size() : 0);
    return count + new_children.size() <= std::max(max_count, route.children.size());
  };
  if (new_children.empty()) return true;
  if (!can_add_peers() && std::exchange(has_aged_peers_, false))
    remove_unused_peers(timing_.heartbeat_interval);
  if (!can_add_peers()) return false;
  for (const RoutePointer& child : new_children) use_peer(child);
  return true;
}

bool PeerTable::reserve_peer(const RoutePointer& route, size_t max_unanswered_count) {
  const auto is_unanswered = [](const auto& entry) {
    return !entry.second.monitored_route && !entry.second.has_answered;
  };
  if (!peers_.contains(route->incarnation) &&
      std::cmp_greater_equal(std::ranges::count_if(peers_, is_unanswered),
                             std::max<size_t>(max_unanswered_count, 1)))
    return false;
  use_peer(route);
  return true;
}

// Rendezvous hashing spreads the relays over the proxies, and lets successive operations use the same links.
Peer* PeerTable::choose_proxy(const Route& route) {
  Peer* proxy = nullptr;
  std::pair<bool, Digest> max_weight;
  for (auto& [incarnation, peer] : peers_) {
    const bool is_responsive = peer.health == Health::kUp && peer.has_answered && !peer.is_slow &&
                               !peer.probe_age && !peer.is_recovering();
    if (peer.daemon->role != Role::kRelay || incarnation == route.incarnation || !is_responsive ||
        peer.overload_time_left > Duration{}) {
      continue;
    }
    const std::pair weight(peer.monitored_route != nullptr,
                           compute_digest(encode_value(std::pair(incarnation, route.incarnation))));
    if (weight < max_weight) continue;
    max_weight = weight;
    proxy = &peer;
  }
  return proxy;
}

void PeerTable::adopt_link(const DaemonIdentity& identity, LinkId link) {
  join_links_.try_emplace(identity.incarnation, link, environment_.get_time() + timing_.relayed_join_timeout);
}

LinkId PeerTable::connect_peer(Peer& peer) {
  if (peer.link == kNoLink) {
    const auto join_link = join_links_.extract(peer.daemon->incarnation);
    peer.link = join_link ? join_link.mapped().first : environment_.open_link(peer.daemon->address);
    peer.link_age = {};
    peers_by_link_[peer.link] = &peer;
  }
  return peer.link;
}

void PeerTable::disconnect_peer(Peer& peer) {
  if (peer.link == kNoLink) return;
  environment_.close_link(peer.link);
  peers_by_link_.erase(std::exchange(peer.link, kNoLink));
  peer.link_fault = LinkFault::kNone;
  if (std::exchange(peer.has_answered, false)) --connected_count_;
  peer.sent_route = {};
  has_new_failure_ = true;
}

void PeerTable::reconnect_peer(Peer& peer) {
  disconnect_peer(peer);
  send_heartbeat(peer);
}

std::optional<RouteReference> PeerTable::reference_route(Peer& peer, const RoutePointer& route) {
  if (route->role != Role::kRelay) return std::nullopt;
  const RoutePointer previous = std::exchange(peer.sent_route, route);
  const bool is_known = previous && previous->digest == route->digest;
  return RouteReference{route->digest, is_known ? std::string() : encode_route(*route, previous.get())};
}

// Another program may get the port of a dead daemon. One that was only behind a firewall joins again, which
// changes its route.
bool PeerTable::is_abandoned(const Peer& peer) const {
  return peer.monitored_route && peer.refusal_age >= kRedialIntervalCount * timing_.heartbeat_interval;
}

void PeerTable::send_heartbeat(Peer& peer) {
  if (is_abandoned(peer)) return;
  const LinkId link = connect_peer(peer);
  Heartbeat heartbeat{.incarnation = peer.daemon->incarnation,
                      .session = session_,
                      .plan = plan_,
                      .is_orphaned = is_orphaned_,
                      .send_time = environment_.get_time().time_since_epoch()};
  if (peer.monitored_route) heartbeat.route = reference_route(peer, peer.monitored_route);
  // The receiver of a mere probe must not take itself for a child of the front end.
  heartbeat.plan.is_relayed |= !peer.monitored_route;
  send_message(environment_, link, std::move(heartbeat));
  peer.time_since_heartbeat = {};
}

void PeerTable::send_exit(StopPolicy stop_policy) {
  for (auto& [incarnation, peer] : peers_) {
    // A partition may have ended since the link last retransmitted.
    if (peer.link_fault != LinkFault::kNone || is_host_silent(peer)) disconnect_peer(peer);
    if (peer.link != kNoLink || peer.health != Health::kDown)
      send_message(environment_, connect_peer(peer), Exit{incarnation, stop_policy});
  }
}

void PeerTable::probe_peer(Peer& peer) {
  peer.probe_age = Duration{};
  send_heartbeat(peer);
}

// Invariant: a daemon that is itself cut off or starved suspects no peer early. A probe ages only shortly
// after another peer has answered, and a heartbeat to one of them provides those answers.
void PeerTable::advance_probes(Duration interval) {
  const bool has_witness = ++idle_interval_count_ <= 2 * kWitnessIntervalCount;
  bool has_probe = false;
  Peer* witness = nullptr;
  for (auto& [incarnation, peer] : peers_) {
    if (peer.health != Health::kUp) continue;
    if (peer.probe_age) {
      has_probe = true;
      if (is_link_congested(peer)) {
        peer.probe_age = peer.prior_host_silence = Duration{};
      } else if (peer.handshake_time_left >= interval) {
        peer.handshake_time_left -= interval;
      } else if (has_witness) {
        advance_probe(peer, *peer.probe_age, interval);
      }
    } else if (peer.has_answered && (witness == nullptr || peer.silence < witness->silence)) {
      witness = &peer;
    }
  }
  if (has_probe && witness != nullptr && idle_interval_count_ % kWitnessIntervalCount == 0)
    send_heartbeat(*witness);
}

void PeerTable::advance_probe(Peer& peer, Duration previous_age, Duration interval) {
  const Duration timeout = timing_.get_min_probe_timeout();
  const Duration age = previous_age + interval;
  peer.probe_age = age;
  // Invariant: no operation's timeout decides a peer's health, which all operations share.
  if (age + std::min(peer.prior_host_silence, timeout / 2) > timeout && is_host_silent(peer))
    return suspect_peer(peer, "no answer from its host during an operation");
  // TCP repeats a SYN only after 1 s, so a single lost packet would cost the peer.
  const bool is_retry_due = !peer.has_answered && previous_age < timeout / 4 && age >= timeout / 4;
  if (is_retry_due && is_host_silent(peer)) reconnect_peer(peer);
}

Duration PeerTable::get_host_silence(const Route& route) const {
  const auto position = peers_.find(route.incarnation);
  if (position == peers_.end()) return {};
  const Peer& peer = position->second;
  return peer.prior_host_silence + (is_host_silent(peer) ? peer.probe_age.value_or(Duration{}) : Duration{});
}

bool PeerTable::is_host_silent(const Peer& peer) const {
  return peer.link_fault == LinkFault::kNoRoute || environment_.is_host_silent(peer.link);
}

void PeerTable::drop_stale_suspicion(Peer& peer, bool is_health_check) {
  if (is_health_check && std::exchange(peer.is_checked, true)) return;
  if (peer.health != Health::kSuspect || environment_.get_time() < peer.suspicion_expiry) return;
  disconnect_peer(peer);
  peer.health = Health::kUp;
  peer.clear_silence();
}

void PeerTable::discard_silence() {
  for (auto& [incarnation, peer] : peers_) {
    if (peer.has_answered && peer.silence == Duration{}) continue;
    record_recovery(peer, timing_);
    if (peer.health == Health::kSuspect) set_health(peer, Health::kUp, {});
    if (is_host_silent(peer)) reconnect_peer(peer);
  }
}

void PeerTable::suspect_peer(Peer& peer, std::string reason) {
  peer.suspicion_expiry =
      is_host_silent(peer) ? environment_.get_time() + timing_.heartbeat_interval / 2 : kNever;
  set_health(peer, Health::kSuspect,
             peer.link_fault == LinkFault::kNoRoute ? peer.reason : std::move(reason));
}

void PeerTable::set_health(Peer& peer, Health health, std::string reason) {
  if (peer.health == health) return;
  log_event("the {} at {} is {}{}{}", get_role_name(peer.daemon->role), peer.daemon->address,
            get_health_name(health), reason.empty() ? "" : ": ", reason);
  peer.health = health;
  peer.reason = std::move(reason);
  peer.report = {};
  has_new_report_ = true;
  has_new_failure_ |= health != Health::kUp;
}

Peer* PeerTable::record_message(LinkId link) {
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return nullptr;
  Peer& peer = *position->second;
  const bool was_isolated = is_isolated();
  idle_time_ = {};
  record_recovery(peer, timing_);
  peer.reset_count = 0;
  peer.refusal_age.reset();
  peer.is_checked = false;
  idle_interval_count_ = 0;
  if (!std::exchange(peer.has_answered, true)) {
    ++connected_count_;
    peer.handshake_time_left = {};
    max_round_trip_time_ =
        std::clamp(environment_.get_round_trip_time(link), max_round_trip_time_, kMaxRoundTripTime);
    has_new_report_ = true;
  }
  if (peer.health != Health::kUp) set_health(peer, Health::kUp, {});
  if (was_isolated) discard_silence();
  return &peer;
}

void PeerTable::handle_report(Peer& peer, HealthReport report) {
  if (peer.is_recovering()) report.faults.clear();
  if (report == peer.report) return;
  peer.report = std::move(report);
  has_new_report_ = true;
}

void PeerTable::handle_link_closed(LinkId link, const Error& error) {
  std::erase_if(join_links_, [link](const auto& entry) { return entry.second.first == link; });
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return;
  Peer& peer = *position->second;
  const bool is_reset = error.code == ECONNRESET && peer.health == Health::kUp;
  // Only a failed new connection shows that the peer is down.
  if (peer.has_answered || (is_reset && ++peer.reset_count <= kMaxResetCount)) return reconnect_peer(peer);
  // With a fault, the peer keeps its closed link until `check_peer` replaces it.
  peer.link_fault = classify_link_error(error.code);
  if (peer.link_fault == LinkFault::kNone) {
    if (error.code == ECONNREFUSED && !peer.refusal_age) peer.refusal_age = Duration{};
    disconnect_peer(peer);
    set_health(peer, Health::kDown, error.message);
  } else if (peer.link_fault == LinkFault::kNoResources) {
    // Invariant: a daemon's own failure is no evidence about a peer.
    if (peer.reason != error.message) log_event("no link to {}: {}", peer.daemon->address, error.message);
    peer.clear_silence();
    has_new_failure_ = true;
  }
  if (peer.health == Health::kUp) peer.reason = error.message;
}

void PeerTable::check_peer(Peer& peer) {
  const Duration tick = get_tick_interval();
  const Duration interval = timing_.heartbeat_interval;
  peer.silence += tick;
  // A heartbeat and its answer wait behind the link's other data. Single samples can miss that.
  if (peer.silence > interval && is_link_congested(peer)) peer.silence = interval;
  if (peer.refusal_age) *peer.refusal_age += tick;
  peer.time_since_heartbeat += tick;
  peer.link_age += tick;
  peer.recovery_time_left -= std::min(tick, peer.recovery_time_left);
  peer.overload_time_left -= std::min(tick, peer.overload_time_left);
  if (peer.health == Health::kUp && peer.silence >= interval + timing_.suspect_timeout)
    suspect_peer(peer,
                 fmt::format("no answer to heartbeats for {}", format_duration(timing_.suspect_timeout)));

  const Duration link_silence = std::min(peer.silence, peer.link_age);
  const bool needs_new_link =
      peer.link_fault != LinkFault::kNone
          ? peer.health == Health::kUp || peer.link_age >= interval
          : link_silence >= kReconnectIntervalCount * interval ||
                (link_silence >= kSilentHostReconnectIntervalCount * interval && is_host_silent(peer));
  if (needs_new_link) return reconnect_peer(peer);
  // A node's replies stand for heartbeats. A relay's heartbeats also carry its route and renew its report.
  const bool needs_heartbeat = peer.daemon->role == Role::kRelay || peer.silence >= interval;
  if (needs_heartbeat && peer.time_since_heartbeat >= interval) send_heartbeat(peer);
}

void PeerTable::remove_unused_peers(Duration min_unused_time) {
  for (auto position = peers_.begin(); position != peers_.end();) {
    const Peer& peer = position->second;
    // An unused peer gets no heartbeats, so nothing would end a doubt about it.
    const bool is_in_doubt =
        peer.health != Health::kUp || peer.probe_age || peer.is_slow || !peer.has_answered;
    const bool is_unused = peer.unused_time >= (is_in_doubt ? timing_.heartbeat_interval : min_unused_time);
    if (is_unused) disconnect_peer(position->second);
    position = is_unused ? peers_.erase(position) : std::next(position);
  }
}

void PeerTable::advance_time() {
  const TimePoint now = environment_.get_time();
  if (now < next_tick_) return;
  idle_time_ += get_tick_interval();
  for (auto& [incarnation, peer] : peers_) {
    peer.unused_time = peer.monitored_route ? Duration{} : peer.unused_time + get_tick_interval();
    // Heartbeats on the links of past bypasses would load a machine that has just returned.
    if (peer.unused_time < timing_.heartbeat_interval) check_peer(peer);
  }
  remove_unused_peers(kUnusedIntervalCount * timing_.heartbeat_interval);
  std::erase_if(join_links_, [&](const auto& entry) {
    const auto [link, expiry] = entry.second;
    if (now >= expiry) environment_.close_link(link);
    return now >= expiry;
  });
  has_aged_peers_ = true;
  next_tick_ = peers_.empty() ? kNever : now + get_tick_interval();
}

HealthReport PeerTable::build_report() const {
  HealthReport report;
  if (route_) report.route_digest = route_->digest;
  std::map<std::pair<Health, std::string_view>, RangeSet> failed_daemons;  // By reason.
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.monitored_route) continue;
    const NodeId id = peer.monitored_route->id;
    if (peer.health != Health::kUp) {
      failed_daemons[{peer.health, peer.reason}].insert(id);
    } else if (peer.has_answered) {
      report.up.insert(id);
      // A report for an earlier route may describe daemons that have since moved or been replaced.
      if (peer.report.route_digest != peer.monitored_route->digest) continue;
      report.up |= peer.report.up;
      for (const Fault& fault : peer.report.faults)
        failed_daemons[{fault.health, fault.reason}] |= fault.daemons;
    }
  }
  for (auto& [cause, daemons] : failed_daemons)
    report.faults.push_back({std::move(daemons), cause.first, std::string(cause.second)});
  return report;
}

}  // namespace tgfs
