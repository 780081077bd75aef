#include "protocol/overlay/peer_table.h"

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

// In heartbeat intervals.
constexpr int kUnusedIntervalCount = 10;
constexpr int kRedialIntervalCount = 3;
constexpr int kSmoothingDivisor = 8;
// Bounds the effect of one link's outlier on the detection of all failures.
constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds(500);

bool is_connected(const Peer& peer) { return peer.link != kNoLink && peer.monitor.has_response(); }

}  // namespace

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
      peer.refusal_time.reset();
    if (peer.monitored_route && !previous) peer.report.reset();  // Its last response may be old.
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
    request_tick(environment_.get_time() + timing_.heartbeat_interval / 4);
  }
  peer.use_time = is_new ? get_running_time() : std::max(peer.use_time, running_time_);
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

bool PeerTable::reserve_peer(const RoutePointer& route, size_t max_count) {
  const auto has_no_response = [](const auto& entry) {
    return !entry.second.monitored_route && !is_connected(entry.second);
  };
  if (!peers_.contains(route->incarnation) &&
      std::cmp_greater_equal(std::ranges::count_if(peers_, has_no_response), std::max<size_t>(max_count, 1)))
    return false;
  use_peer(route);
  return true;
}

const Peer* PeerTable::find_peer(const Route& route) const {
  const auto position = peers_.find(route.incarnation);
  return position == peers_.end() ? nullptr : &position->second;
}

bool PeerTable::has_responsive_peer(std::string_view host, Duration time) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.monitor.get_message_time() > time && get_host(peer.daemon->address) == host &&
           environment_.get_link_silence(peer.link) == Duration{};
  });
}

// Rendezvous hashing spreads the relays over the proxies, and lets successive operations use the same links.
Peer* PeerTable::choose_proxy(const Route& route) {
  Peer* proxy = nullptr;
  std::pair<bool, Digest> max_weight;
  for (auto& [incarnation, peer] : peers_) {
    if (peer.daemon->role != Role::kRelay || incarnation == route.incarnation || peer.is_bypassed ||
        peer.monitor.get_state() != LinkState::kResponsive || peer.overload_end > running_time_) {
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
    peer.monitor.record_connection(get_running_time());
    peers_by_link_[peer.link] = &peer;
  }
  return peer.link;
}

void PeerTable::disconnect_peer(Peer& peer) {
  if (peer.link == kNoLink) return;
  if (is_connected(peer)) --connected_count_;
  peer.overdue_probe.reset();
  environment_.close_link(peer.link);
  peers_by_link_.erase(std::exchange(peer.link, kNoLink));
  peer.sent_route = {};
}

std::optional<RouteReference> PeerTable::reference_route(Peer& peer, const RoutePointer& route) {
  if (route->role != Role::kRelay) return std::nullopt;
  const RoutePointer previous = std::exchange(peer.sent_route, route);
  const bool is_known = previous && previous->digest == route->digest;
  return RouteReference{route->digest, is_known ? std::string() : encode_route(*route, previous.get())};
}

void PeerTable::send_heartbeat(Peer& peer) {
  const Duration now = get_running_time();
  // Another program may get the port of a dead daemon. One that was only behind a firewall joins again, which
  // changes its route.
  if (peer.monitored_route &&
      now - peer.refusal_time.value_or(now) >= kRedialIntervalCount * timing_.heartbeat_interval)
    return;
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
  peer.heartbeat_time = now;
  peer.monitor.record_probe(now);
  if (peer.monitor.is_silent() && !peer.overdue_probe) peer.overdue_probe.emplace(environment_, link);
}

void PeerTable::send_exit(StopPolicy stop_policy) {
  for (auto& [incarnation, peer] : peers_) {
    // A partition may have ended since the link last retransmitted.
    if (peer.monitor.is_silent() || peer.monitor.get_state() == LinkState::kBlocked) disconnect_peer(peer);
    if (peer.link != kNoLink || peer.health != Health::kDown)
      send_message(environment_, connect_peer(peer), Exit{incarnation, stop_policy});
  }
}

bool PeerTable::check_connectivity() {
  const Duration now = get_running_time();
  const Duration interval = timing_.get_keepalive_interval();
  if (now - std::max(message_time_, connectivity_probe_time_) >= interval) {
    connectivity_probe_time_ = now;
    const auto latest = std::ranges::max_element(peers_, {}, [](const auto& entry) {
      const LinkMonitor& monitor = entry.second.monitor;
      return std::pair(monitor.get_state() == LinkState::kResponsive, monitor.get_message_time());
    });
    if (latest != peers_.end() && latest->second.monitor.get_state() == LinkState::kResponsive)
      send_heartbeat(latest->second);
  }
  return has_connectivity(now);
}

void PeerTable::update_health(Peer& peer) {
  const Health health = peer.monitor.get_state() == LinkState::kRefused ? Health::kDown
                        : peer.monitor.has_failed()                     ? Health::kSuspect
                                                                        : Health::kUp;
  if (std::exchange(peer.health, health) == health) return;
  log_event("the {} at {} is {}{}", get_role_name(peer.daemon->role), peer.daemon->address,
            get_health_name(health), health == Health::kUp ? "" : ": " + describe_failure(peer));
  peer.report.reset();
  has_new_report_ = true;
}

std::string PeerTable::describe_failure(const Peer& peer) const {
  if (peer.monitor.is_late())
    return fmt::format("no answer to heartbeats for {}", format_duration(timing_.suspect_timeout));
  return peer.error.empty() ? "no answer from its host" : peer.error;
}

Peer* PeerTable::record_message(LinkId link) {
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return nullptr;
  Peer& peer = *position->second;
  if (!is_connected(peer)) {
    ++connected_count_;
    peer.round_trip_time = std::min(environment_.get_round_trip_time(link), kMaxRoundTripTime);
    max_round_trip_time_ = std::max(max_round_trip_time_, *peer.round_trip_time);
    peer.refusal_time.reset();
    peer.error.clear();
  }
  const Duration previous_time = std::exchange(message_time_, get_running_time());
  record_recovery(peer.monitor.find_silence_start());
  if (const auto delay = peer.monitor.record_message(message_time_)) record_probe_delay(*delay);
  peer.overdue_probe.reset();
  peer.is_bypassed = false;
  if (peer.health != Health::kUp) update_health(peer);
  if (!peer.report) handle_report(peer, {});
  if (message_time_ - previous_time >= timing_.suspect_timeout) reset_silent_peers();
  return &peer;
}

// Load delays many probes, whereas one daemon that was paused says nothing about the others.
void PeerTable::record_probe_delay(Duration delay) {
  const Duration max_delay =
      std::min(get_load_delay() + 2 * timing_.get_keepalive_interval(), timing_.heartbeat_interval);
  probe_delay_ += (std::min(delay, max_delay) - probe_delay_) / kSmoothingDivisor;
}

// A silence that ends soon was that of a queue. Its bypass has added to the queue, and would cause more.
void PeerTable::record_recovery(std::optional<Duration> silence_start) {
  if (!silence_start) return;
  const Duration duration = get_running_time() - *silence_start;
  if (duration < 2 * timing_.hedge_delay)
    queue_delay_ = std::clamp(timing_.hedge_delay / 2 + 2 * duration, queue_delay_, timing_.hedge_delay);
}

// Invariant: silence during which no peer at all has responded is no evidence about any of them.
void PeerTable::reset_silent_peers() {
  for (auto& [incarnation, peer] : peers_) {
    if (!peer.monitor.is_silent()) continue;
    disconnect_peer(peer);
    peer.monitor = {};
    update_health(peer);
    if (peer.monitored_route) send_heartbeat(peer);
  }
}

void PeerTable::handle_report(Peer& peer, HealthReport report) {
  if (report == peer.report) return;
  peer.report = std::move(report);
  has_new_report_ = true;
}

bool PeerTable::handle_link_closed(LinkId link, const Error& error) {
  std::erase_if(join_links_, [link](const auto& entry) { return entry.second.first == link; });
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return false;
  Peer& peer = *position->second;
  if (peer.monitor.record_close(get_running_time(), error.code)) {
    disconnect_peer(peer);
    peer.report.reset();
    send_heartbeat(peer);
    return true;
  }
  // In any other state, the peer keeps its closed link until `check_peer` replaces it.
  if (peer.monitor.get_state() == LinkState::kRefused) disconnect_peer(peer);
  if (peer.monitor.get_state() == LinkState::kBlocked && peer.error != error.message)
    log_event("no link to {}: {}", peer.daemon->address, error.message);
  if (error.code == ECONNREFUSED && !peer.refusal_time) peer.refusal_time = get_running_time();
  peer.error = error.message;
  update_health(peer);
  return true;
}

void PeerTable::check_peer(Peer& peer) {
  LinkMonitor& monitor = peer.monitor;
  if (peer.link != kNoLink &&
      (peer.is_awaited || monitor.has_probe() || monitor.get_state() != LinkState::kResponsive)) {
    const Duration round_trip_time = peer.round_trip_time.value_or(max_round_trip_time_);
    LinkEvidence evidence{environment_.get_host_silence(peer.link), false, round_trip_time, get_load_delay(),
                          queue_delay_};
    evidence.is_in_transit = (monitor.has_probe() || evidence.host_silence > Duration{}) &&
                             environment_.is_link_congested(peer.link);
    if (monitor.has_probe()) evidence.link_silence = environment_.get_link_silence(peer.link);
    evidence.own_delay = tick_delay_;
    const auto silence_start = monitor.find_silence_start();
    monitor.record_evidence(running_time_, evidence, timing_);
    if (!monitor.is_silent()) record_recovery(silence_start);
    update_health(peer);
    if (monitor.is_silent() && !monitor.has_probe()) send_heartbeat(peer);
    if (monitor.has_probe() && !peer.overdue_probe) peer.overdue_probe.emplace(environment_, peer.link);
    // A new connection repeats the requests and their replies, which is useless if this daemon is cut off.
    const bool is_urgent = peer.is_awaited && (!monitor.has_response() || has_connectivity(running_time_));
    if (monitor.needs_new_connection(running_time_, is_urgent, round_trip_time, timing_)) {
      disconnect_peer(peer);
      return send_heartbeat(peer);
    }
  }
  // A node's replies stand for heartbeats. A relay's heartbeats also carry its route and renew its report.
  const Duration contact_time = peer.daemon->role == Role::kRelay
                                    ? peer.heartbeat_time
                                    : std::max(peer.heartbeat_time, monitor.get_message_time());
  if (running_time_ - contact_time >= timing_.heartbeat_interval) send_heartbeat(peer);
}

void PeerTable::remove_unused_peers(Duration min_unused_time) {
  for (auto position = peers_.begin(); position != peers_.end();) {
    const Peer& peer = position->second;
    // An unused peer gets no heartbeats, so nothing would end a doubt about it.
    const bool is_in_doubt = peer.monitor.get_state() != LinkState::kResponsive || peer.is_bypassed;
    const bool is_unused =
        !peer.monitored_route &&
        running_time_ - peer.use_time >= (is_in_doubt ? timing_.heartbeat_interval : min_unused_time);
    if (is_unused) disconnect_peer(position->second);
    position = is_unused ? peers_.erase(position) : std::next(position);
  }
}

bool PeerTable::start_tick() {
  const TimePoint now = environment_.get_time();
  if (now < next_tick_) return false;
  const Duration elapsed_time = get_running_time(now) - running_time_;
  running_time_ += elapsed_time;
  tick_delay_ = now - next_tick_;
  // Replies stand for heartbeats, so a busy session has no probes that would correct an old estimate.
  probe_delay_ -=
      probe_delay_ / std::max<int64_t>(timing_.heartbeat_interval / std::max(elapsed_time, Duration(1)), 2);
  last_tick_ = now;
  next_tick_ = peers_.empty() ? kNever : now + timing_.heartbeat_interval / 4;
  return true;
}

void PeerTable::check_peers() {
  Duration max_round_trip_time{};
  for (auto& [incarnation, peer] : peers_) {
    max_round_trip_time = std::max(max_round_trip_time, peer.round_trip_time.value_or(Duration{}));
    if (peer.monitored_route) peer.use_time = running_time_;
    // Heartbeats on the links of past bypasses would load a machine that has just returned.
    if (running_time_ - peer.use_time < timing_.heartbeat_interval) check_peer(peer);
    peer.is_awaited = false;
  }
  if (connected_count_ > 0) max_round_trip_time_ = max_round_trip_time;
  remove_unused_peers(kUnusedIntervalCount * timing_.heartbeat_interval);
  std::erase_if(join_links_, [&](const auto& entry) {
    const auto [link, expiry] = entry.second;
    if (last_tick_ >= expiry) environment_.close_link(link);
    return last_tick_ >= expiry;
  });
  has_aged_peers_ = true;
}

HealthReport PeerTable::build_report() const {
  HealthReport report;
  if (route_) report.route_digest = route_->digest;
  std::map<std::pair<Health, std::string>, RangeSet> failed_daemons;  // By reason.
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.monitored_route) continue;
    const NodeId id = peer.monitored_route->id;
    if (peer.health != Health::kUp) {
      failed_daemons[{peer.health, describe_failure(peer)}].insert(id);
    } else if (peer.report && !peer.monitor.is_silent()) {
      report.up.insert(id);
      // A report for an earlier route may describe daemons that have since moved or been replaced.
      if (peer.report->route_digest != peer.monitored_route->digest) continue;
      report.up |= peer.report->up;
      for (const Fault& fault : peer.report->faults)
        failed_daemons[{fault.health, fault.reason}] |= fault.daemons;
    }
  }
  for (auto& [cause, daemons] : failed_daemons)
    report.faults.push_back({std::move(daemons), cause.first, cause.second});
  return report;
}

}  // namespace tgfs
