#include "protocol/overlay/link_monitor.h"

#include <cerrno>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// Linux delays an acknowledgment by up to 40 ms, but never that of a SYN. Load delays neither.
constexpr Duration kMinHostSilence = 60ms;
constexpr Duration kMinConnectSilence = 20ms;
constexpr Duration kMinLateness = 50ms;
constexpr int kHandshakeRoundTripCount = 3;
// Unlike a refusal, a reset does not show that nothing listens.
constexpr int kMaxResetCount = 4;
// In heartbeat intervals.
constexpr int kIdleSilenceIntervalCount = 2;
constexpr int kMaxQuietIntervalCount = 10;

}  // namespace

LinkState classify_link_error(int code) {
  switch (code) {
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOBUFS:
    case EADDRNOTAVAIL:
    case EADDRINUSE:
    case EAGAIN:
      return LinkState::kBlocked;
    case ENETDOWN:
    case ENETUNREACH:
    case EHOSTDOWN:
    case EHOSTUNREACH:
    case ETIMEDOUT:
    case EPERM:  // These three come from this host's firewall or routing table.
    case EACCES:
    case EINVAL:
      return LinkState::kSilent;
    default:
      return LinkState::kRefused;
  }
}

// A new connection is no evidence, so a failure lasts until the host or the daemon responds.
void LinkMonitor::record_connection(Duration now) {
  connection_time_ = now;
  has_response_ = has_no_route_ = false;
  if (state_ == LinkState::kResponsive || state_ == LinkState::kBlocked) state_ = LinkState::kConnecting;
}

std::optional<Duration> LinkMonitor::record_message(Duration now) {
  std::optional<Duration> delay;
  if (probe_time_ && has_response_ && !is_silent()) delay = now - *probe_time_;
  state_ = LinkState::kResponsive;
  has_response_ = true;
  reset_count_ = 0;
  message_time_ = now;
  probe_time_.reset();
  return delay;
}

bool LinkMonitor::record_close(Duration now, int code) {
  // Invariant: only a new connection shows that a daemon is down.
  if (has_response_ || (code == ECONNRESET && !has_failed() && ++reset_count_ <= kMaxResetCount)) return true;
  const LinkState cause = classify_link_error(code);
  has_no_route_ = cause == LinkState::kSilent;
  if (has_no_route_) {
    if (state_ != LinkState::kRefused) presume_silent(now);
  } else {
    state_ = cause;
    probe_time_.reset();
  }
  return false;
}

void LinkMonitor::presume_silent(Duration now) {
  if (is_silent()) return;
  silence_start_ = now;
  state_ = state_ == LinkState::kHung ? LinkState::kLost : LinkState::kSilent;
}

void LinkMonitor::record_evidence(Duration now, const LinkEvidence& evidence, const Timing& timing) {
  if (state_ == LinkState::kRefused || state_ == LinkState::kBlocked) return;
  // On a distant link, new data can be outstanding at each call although the host acknowledges.
  const bool has_acknowledged = 2 * evidence.host_silence < now - std::max(silence_start_, connection_time_);
  if (is_silent() && !has_no_route_ && (has_acknowledged || evidence.is_in_transit)) {
    // Invariant: a daemon is late only for the time in which it could have received the probe.
    if (probe_time_) probe_time_ = std::min(now, *probe_time_ + (now - silence_start_));
    state_ = LinkState::kConnecting;
  }
  const Duration max_silence = 2 * evidence.round_trip_time + evidence.queue_delay +
                               (has_response_ ? kMinHostSilence : kMinConnectSilence);
  // Invariant: the parent's own delay is no silence. Its kernel may not have processed the acknowledgment
  // yet.
  if (evidence.host_silence - evidence.own_delay > max_silence && !evidence.is_in_transit)
    presume_silent(now);
  if (is_silent()) {
    if (now - silence_start_ >= timing.get_host_timeout()) state_ = LinkState::kLost;
    return;
  }
  // Invariant: lateness starts only once the daemon's host has the probe. The front end confirms a relay's
  // report of lateness only after 1 s.
  const bool may_lack_probe = !is_late() && std::max(evidence.host_silence, evidence.link_silence) >=
                                                kMinLateness + evidence.round_trip_time;
  if (probe_time_ && (evidence.is_in_transit || may_lack_probe)) probe_time_ = now;
  const Duration lateness = now - probe_time_.value_or(now) - evidence.load_delay -
                            evidence.round_trip_time * (has_response_ ? 1 : 1 + kHandshakeRoundTripCount);
  if (lateness >= kMinLateness) {
    state_ = lateness >= timing.suspect_timeout ? LinkState::kHung : LinkState::kLate;
  } else {
    state_ = has_response_ ? LinkState::kResponsive : LinkState::kConnecting;
  }
}

// TCP's backoff would delay the recovery long after a partition has ended, and a firewall may have lost the
// state of one connection. A connection that a host ignores costs no handshake.
bool LinkMonitor::needs_new_connection(Duration now, bool is_urgent, Duration round_trip_time,
                                       const Timing& timing) const {
  if (state_ == LinkState::kBlocked) return now - connection_time_ >= timing.heartbeat_interval / 4;
  if (is_silent()) {
    const Duration interval = is_urgent ? timing.get_host_timeout() / 2 + 2 * round_trip_time
                                        : kIdleSilenceIntervalCount * timing.heartbeat_interval;
    return now - std::max(connection_time_, silence_start_) >= interval;
  }
  if (has_no_route_) return now - connection_time_ >= timing.heartbeat_interval;
  return probe_time_ &&
         now - std::max(connection_time_, *probe_time_) >= kMaxQuietIntervalCount * timing.heartbeat_interval;
}

}  // namespace tgfs
