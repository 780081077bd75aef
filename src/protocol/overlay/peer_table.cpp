#include "protocol/overlay/peer_table.h"
#include "base/common/event_log.h"

namespace tgfs {
namespace {

// In heartbeat intervals. A silent link is replaced, because TCP's retransmission backoff would delay
// recovery long after a partition ends.
constexpr int kReconnectIntervalCount = 10;
constexpr int kUnusedIntervalCount = 10;
// Unlike a refusal, a reset does not show that nothing listens.
constexpr int kMaxResetCount = 4;

}  // namespace

void PeerTable::set_route(RoutePointer route, PlanVersion plan_version) {
  plan_version_ = plan_version;
  if (route == route_ || (route && route_ && route->digest == route_->digest)) return;
  route_ = std::move(route);
  update_monitored_peers();
}

void PeerTable::collect_monitored(const Route& route, std::map<uint64_t, RoutePointer>& monitored) {
  for (const RoutePointer& child : route.children) {
    monitored[child->incarnation] = child;
    if (use_peer(child).health != Health::kUp) collect_monitored(*child, monitored);
  }
}

void PeerTable::update_monitored_peers() {
  std::map<uint64_t, RoutePointer> monitored;
  if (route_) collect_monitored(*route_, monitored);
  for (auto& [incarnation, peer] : peers_) {
    const RoutePointer previous = std::exchange(peer.monitored_route, monitored[incarnation]);
    if (peer.monitored_route && (!previous || previous->digest != peer.monitored_route->digest)) {
      send_heartbeat(peer);
    }
  }
  has_new_report_ = true;
}

Peer& PeerTable::use_peer(const RoutePointer& route) {
  const auto [position, is_new] = peers_.try_emplace(route->incarnation);
  Peer& peer = position->second;
  if (is_new) peer.daemon = route;
  if (next_tick_ == kNever) next_tick_ = environment_.get_time() + get_tick_interval();
  peer.unused_time = {};
  return peer;
}

LinkId PeerTable::connect_peer(Peer& peer) {
  if (peer.link == kNoLink) {
    peer.link = environment_.open_link(peer.daemon->address);
    peers_by_link_[peer.link] = &peer;
    ++opened_link_count_;
  }
  return peer.link;
}

void PeerTable::disconnect_peer(Peer& peer) {
  if (peer.link == kNoLink) return;
  environment_.close_link(peer.link);
  peers_by_link_.erase(std::exchange(peer.link, kNoLink));
  peer.has_answered = false;
  peer.sent_route = {};
  has_new_failure_ = true;
}

std::optional<RouteReference> PeerTable::reference_route(Peer& peer, const Route& route) {
  if (route.role != Role::kRelay) return std::nullopt;
  const bool is_known = std::exchange(peer.sent_route, route.digest) == route.digest;
  return RouteReference{route.digest, is_known ? std::string() : encode_route(route)};
}

void PeerTable::send_heartbeat(Peer& peer) {
  const LinkId link = connect_peer(peer);
  Heartbeat heartbeat{
      .incarnation = peer.daemon->incarnation, .session = session_, .plan_version = plan_version_};
  if (peer.monitored_route) heartbeat.route = reference_route(peer, *peer.monitored_route);
  send_message(environment_, link, std::move(heartbeat));
  peer.time_since_heartbeat = {};
}

void PeerTable::send_exit(bool should_resume) {
  for (auto& [incarnation, peer] : peers_) {
    if (peer.link != kNoLink) send_message(environment_, peer.link, Exit{incarnation, should_resume});
  }
}

void PeerTable::probe_peer(Peer& peer) {
  peer.probe_age = Duration{};
  send_heartbeat(peer);
}

// Invariant: a daemon that is itself cut off or starved suspects no peer early. A probe ages only in
// intervals in which another peer has answered, and a heartbeat to one of them provides those answers.
void PeerTable::advance_probes(Duration interval) {
  const Duration increment = std::exchange(has_new_message_, false) ? interval : Duration{};
  bool has_probe = false;
  Peer* witness = nullptr;
  for (auto& [incarnation, peer] : peers_) {
    if (peer.health != Health::kUp) continue;
    if (peer.probe_age) {
      *peer.probe_age += increment;
      has_probe = true;
    } else if (peer.has_answered && (witness == nullptr || peer.silence < witness->silence)) {
      witness = &peer;
    }
  }
  if (has_probe && witness != nullptr) send_heartbeat(*witness);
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
  if (peer.daemon->role == Role::kRelay) update_monitored_peers();
}

bool PeerTable::record_message(LinkId link) {
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return false;
  Peer& peer = *position->second;
  if (peer.daemon->role == Role::kRelay && peer.silence >= timing_.get_max_regular_silence()) {
    peer.recovery_time_left = timing_.suspect_timeout;
  }
  peer.silence = {};
  peer.reset_count = 0;
  peer.probe_age.reset();
  has_new_message_ = true;
  peer.is_slow = peer.recovery_time_left > Duration{};
  has_new_report_ |= !std::exchange(peer.has_answered, true);
  set_health(peer, Health::kUp, {});
  return true;
}

void PeerTable::handle_report(LinkId link, HealthReport report) {
  Peer& peer = *peers_by_link_.at(link);
  if (peer.recovery_time_left > Duration{}) report.faults.clear();
  if (report == peer.report) return;
  peer.report = std::move(report);
  has_new_report_ = true;
}

void PeerTable::handle_link_closed(LinkId link, const Error& error) {
  const auto position = peers_by_link_.find(link);
  if (position == peers_by_link_.end()) return;
  Peer& peer = *position->second;
  const bool was_established = peer.has_answered;
  disconnect_peer(peer);
  const bool is_reset = error.code == ECONNRESET && peer.health == Health::kUp;
  if (was_established || (is_reset && ++peer.reset_count <= kMaxResetCount)) {
    send_heartbeat(peer);  // Only a failed new connection shows that the peer is down.
  } else if (error.code != ETIMEDOUT || peer.health == Health::kUp) {
    set_health(peer, Health::kDown, error.message);
  }
}

void PeerTable::check_peer(Peer& peer) {
  const Duration tick = get_tick_interval();
  peer.silence += tick;
  peer.time_since_heartbeat += tick;
  peer.recovery_time_left -= std::min(tick, peer.recovery_time_left);
  if (peer.health == Health::kUp && peer.silence >= timing_.heartbeat_interval + timing_.suspect_timeout) {
    set_health(peer, Health::kSuspect,
               fmt::format("no answer to heartbeats for {}", format_duration(timing_.suspect_timeout)));
  }
  if (peer.silence % (kReconnectIntervalCount * timing_.heartbeat_interval) < tick) disconnect_peer(peer);
  // A node's replies stand for heartbeats. A relay's heartbeats also carry its route and renew its report.
  const bool needs_heartbeat =
      peer.daemon->role == Role::kRelay || peer.silence >= timing_.heartbeat_interval;
  if (needs_heartbeat && peer.time_since_heartbeat >= timing_.heartbeat_interval) send_heartbeat(peer);
}

void PeerTable::advance_time() {
  const TimePoint now = environment_.get_time();
  if (now < next_tick_) return;
  for (auto position = peers_.begin(); position != peers_.end();) {
    Peer& peer = position->second;
    peer.unused_time = peer.monitored_route ? Duration{} : peer.unused_time + get_tick_interval();
    if (peer.unused_time >= kUnusedIntervalCount * timing_.heartbeat_interval) {
      disconnect_peer(peer);
      position = peers_.erase(position);
    } else {
      check_peer(peer);
      ++position;
    }
  }
  next_tick_ = peers_.empty() ? kNever : now + get_tick_interval();
}

HealthReport PeerTable::build_report() const {
  HealthReport report;
  if (route_) report.route_digest = route_->digest;
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.monitored_route) continue;
    const NodeId id = peer.monitored_route->id;
    if (peer.health != Health::kUp) {
      report.faults.push_back({id, peer.health, peer.reason});
    } else if (peer.has_answered) {
      report.up.insert(id);
      // A report for an earlier route may describe daemons that have since moved or been replaced.
      if (peer.report.route_digest != peer.monitored_route->digest) continue;
      report.up |= peer.report.up;
      report.faults.insert(report.faults.end(), peer.report.faults.begin(), peer.report.faults.end());
    }
  }
  return report;
}

}  // namespace tgfs
