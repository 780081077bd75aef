// A parent's links to the daemons below it, and its failure detector.
//
// Silence is counted in timer ticks, not in elapsed time, so a parent that was paused suspects no child.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>

#include "base/common/environment.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/route.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

// Why a new link failed, if that is no evidence about the peer.
enum class LinkFault : uint8_t {
  kNone,
  kNoRoute,      // Counts as silence: either host may be the one that is cut off.
  kNoResources,  // This daemon lacks a descriptor, a port or memory.
};

LinkFault classify_link_error(int code);

struct Peer {
  LinkId link = kNoLink;
  Health health = Health::kUp;  // A new peer is presumed up.
  LinkFault link_fault = LinkFault::kNone;
  bool has_answered = false;          // On the current link.
  bool is_slow = false;               // A relay that has been silent since an operation was hedged around it.
  uint8_t reset_count = 0;            // Connections reset since the last message, while the peer was up.
  std::optional<Duration> probe_age;  // Set while a probe is unanswered.
  Duration prior_host_silence{};      // How long a relay on the peer's host had been silent before the probe.
  Duration silence{};                 // Since the last message from the peer.
  Duration unused_time{};             // Since an operation or the monitored route last needed the peer.
  Duration time_since_heartbeat{};
  Duration link_age{};
  Duration handshake_time_left{};       // Of a new peer. Its first probe does not age meanwhile.
  std::optional<Duration> refusal_age;  // Since the first refused connection after its last message.
  Duration last_reply_time{};           // To any request; a value of Router::get_running_time.
  // Positive for a while after a long silence. A relay that was cut off may still suspect healthy daemons, so
  // neither its faults nor its unreachable nodes are believed.
  Duration recovery_time_left{};
  Duration overload_time_left{};  // Positive for a while after the peer has declined to act as a proxy.
  // Set for a peer that is suspect because its host was silent. See `drop_stale_suspicion`.
  TimePoint suspicion_expiry = kNever;
  bool is_checked = false;  // A health check has asked for the peer since its last message.
  RoutePointer sent_route;
  RoutePointer monitored_route;  // Set while this daemon reports the peer's health.
  RoutePointer daemon;           // Gives the peer's role, incarnation and address.
  std::string reason;
  HealthReport report;

  void clear_silence() {
    silence = prior_host_silence = {};
    probe_age.reset();
  }
  bool is_recovering() const { return recovery_time_left > Duration{}; }
};

class PeerTable {
 public:
  // `session` outlives the table; heartbeats carry it.
  PeerTable(Environment& environment, const Timing& timing, const SessionState& session)
      : environment_(environment), timing_(timing), session_(session) {}

  // Monitors the children of `route`. Null monitors nothing.
  void set_route(RoutePointer route, const PlanSummary& plan);
  const PlanSummary& get_plan() const { return plan_; }
  void send_heartbeats();
  // Keeps the link of a joining daemon, which saves a handshake. It ends unless a route names the daemon in
  // time.
  void adopt_link(const DaemonIdentity& identity, LinkId link);
  // Until the next `set_route`, heartbeats say that this daemon has lost its parent.
  void mark_orphaned() { is_orphaned_ = true; }

  // Returns the peer for the root of `route`. The reference is valid until `advance_time`.
  Peer& use_peer(const RoutePointer& route);
  // Adds the children of `route` that have `targets`. Returns false instead if the peers that are not
  // monitored would exceed both `max_count` and the number of children of `route`.
  bool reserve_peers(const Route& route, const RangeSet& targets, size_t max_count);
  // Adds the root of `route`, unless `max_unanswered_count` peers that are not monitored have not answered.
  bool reserve_peer(const RoutePointer& route, size_t max_unanswered_count);
  // Returns whether no peer has answered for so long that this daemon may be the one that is cut off.
  bool is_isolated() const { return idle_time_ >= timing_.suspect_timeout; }
  // Counts the peers that have answered on their current link.
  size_t get_connected_count() const { return connected_count_; }
  Duration get_max_round_trip_time() const { return max_round_trip_time_; }
  // A new link takes three round trips, which may be as long as those of any link so far.
  Duration estimate_handshake_time() const { return 3 * max_round_trip_time_; }
  // Returns a responsive relay, preferably a child, that can act for the root of `route`, or null. The choice
  // is stable.
  Peer* choose_proxy(const Route& route);
  // Returns the link to `peer`, opening one if there is none.
  LinkId connect_peer(Peer& peer);
  // Returns how a message on the peer's current link names `route`. A node needs none.
  static std::optional<RouteReference> reference_route(Peer& peer, const RoutePointer& route);
  void send_exit(StopPolicy stop_policy);

  // A faster failure detection, for a peer that an operation awaits. A probe is a heartbeat. The caller calls
  // `advance_probes` at each `interval`, and compares `probe_age` with each operation's own limit.
  void probe_peer(Peer& peer);
  void advance_probes(Duration interval);
  bool is_host_silent(const Peer& peer) const;
  bool is_link_congested(const Peer& peer) const { return environment_.is_link_congested(peer.link); }
  // Returns how long the host of the root of `route` may have been silent.
  Duration get_host_silence(const Route& route) const;
  // The front end skips the nodes whose failure it has accepted. If it targets one that has long been suspect
  // here, this daemon may have been the one that was cut off, so it presumes the node up again.
  // Health checks go on after the front end has accepted the failure, so only the first one counts.
  void drop_stale_suspicion(Peer& peer, bool is_health_check);
  // Discards the silence that was counted while this daemon received nothing at all.
  void discard_silence();

  // Records a message on `link`, and returns the link's peer, or null.
  Peer* record_message(LinkId link);
  void handle_report(Peer& peer, HealthReport report);
  void handle_link_closed(LinkId link, const Error& error);
  void advance_time();
  TimePoint get_wakeup() const { return next_tick_; }

  // Returns whether a peer lost its link or stopped being up since the previous call.
  bool take_failure_flag() { return std::exchange(has_new_failure_, false); }
  // Returns whether the result of `build_report` may have changed since the previous call.
  bool take_report_flag() { return std::exchange(has_new_report_, false); }
  HealthReport build_report() const;

 private:
  Duration get_tick_interval() const { return timing_.heartbeat_interval / 4; }
  void set_health(Peer& peer, Health health, std::string reason);
  void suspect_peer(Peer& peer, std::string reason);
  void advance_probe(Peer& peer, Duration previous_age, Duration interval);
  void check_peer(Peer& peer);
  void remove_unused_peers(Duration min_unused_time);
  void send_heartbeat(Peer& peer);
  bool is_abandoned(const Peer& peer) const;
  void disconnect_peer(Peer& peer);
  void reconnect_peer(Peer& peer);

  Environment& environment_;
  Timing timing_;
  const SessionState& session_;
  RoutePointer route_;
  PlanSummary plan_;
  std::map<uint64_t, Peer> peers_;  // By incarnation.
  std::unordered_map<LinkId, Peer*> peers_by_link_;
  std::map<uint64_t, std::pair<LinkId, TimePoint>> join_links_;  // By incarnation, each with its expiry.
  TimePoint next_tick_ = kNever;
  size_t connected_count_ = 0;
  Duration max_round_trip_time_{};
  Duration idle_time_{};              // Since the last message of any peer.
  uint32_t idle_interval_count_ = 0;  // Calls of `advance_probes` since the last message.
  bool is_orphaned_ = false;
  bool has_aged_peers_ = false;  // Since `reserve_peers` last looked for unused ones.
  bool has_new_failure_ = false;
  bool has_new_report_ = false;
};

}  // namespace tgfs
