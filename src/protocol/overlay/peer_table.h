// A parent's links to the daemons below it, their heartbeats, and the clock on which they are judged.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>

#include "base/common/awaited_response.h"
#include "protocol/overlay/link_monitor.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/route.h"

namespace tgfs {

// Each time is a value of PeerTable::get_running_time.
struct Peer {
  LinkId link = kNoLink;
  LinkMonitor monitor;
  Health health = Health::kUp;  // Follows `monitor`.
  bool is_bypassed = false;     // A relay that has sent nothing since an operation was hedged around it.
  bool is_awaited = false;      // An operation has waited for it since the last tick.
  Duration use_time{};          // When an operation or the monitored route last needed the peer.
  Duration heartbeat_time{};
  Duration reply_time{};                    // Of the last reply to any request.
  Duration overload_end{};                  // Until then, the peer is not asked to be a proxy.
  std::optional<Duration> refusal_time;     // Of the first refused connection after its last message.
  std::optional<Duration> lateness_start;   // Of a relay that was hedged for it, until its next message.
  std::optional<Duration> round_trip_time;  // Of its last link that has had a response.
  std::optional<AwaitedResponse> overdue_probe;
  RoutePointer sent_route;
  RoutePointer monitored_route;        // Set while this daemon reports the peer's health.
  RoutePointer daemon;                 // Gives the peer's role, incarnation and address.
  std::string error;                   // Of the last connection that failed since the last message.
  std::optional<HealthReport> report;  // Empty until a response shows that the peer is up.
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

  // Returns the peer for the root of `route`. The reference is valid until `check_peers`.
  Peer& use_peer(const RoutePointer& route);
  // Adds the children of `route` that have `targets`. Returns false instead if the peers that are not
  // monitored would exceed both `max_count` and the number of children of `route`.
  bool reserve_peers(const Route& route, const RangeSet& targets, size_t max_count);
  // Adds the root of `route`, unless `max_count` peers that are not monitored have not responded.
  bool reserve_peer(const RoutePointer& route, size_t max_count);
  const Peer* find_peer(const Route& route) const;
  // Returns whether a peer on `host` has sent a message after `time`, and has acknowledged all output.
  bool has_responsive_peer(std::string_view host, Duration time) const;
  size_t get_peer_count() const { return peers_.size(); }
  // Counts the peers that have responded on their current link.
  size_t get_connected_count() const { return connected_count_; }
  Duration get_max_round_trip_time() const { return max_round_trip_time_; }
  // Returns how long a healthy peer may take to respond, judging by the recent probes of all peers.
  Duration get_load_delay() const { return 2 * probe_delay_; }
  // As HedgePolicy::record_operation.
  void record_operation() { queue_delay_ -= queue_delay_ / 32; }
  // Returns a responsive relay, preferably a child, that can act for the root of `route`, or null. The choice
  // is stable.
  Peer* choose_proxy(const Route& route);
  // Returns the link to `peer`, opening one if there is none.
  LinkId connect_peer(Peer& peer);
  // Returns how a message on the peer's current link names `route`. A node needs none.
  static std::optional<RouteReference> reference_route(Peer& peer, const RoutePointer& route);
  // A heartbeat is also the probe of a peer that an operation awaits.
  void send_heartbeat(Peer& peer);
  void send_exit(StopPolicy stop_policy);
  // Returns whether any peer has just responded, so that this daemon is not the one that is cut off. Repeated
  // calls send the heartbeats for that.
  bool check_connectivity();

  // Records a message on `link`, and returns the link's peer, or null.
  Peer* record_message(LinkId link);
  void handle_report(Peer& peer, HealthReport report);
  // Returns whether `link` led to a peer.
  bool handle_link_closed(LinkId link, const Error& error);

  // Returns a clock that stops while a tick is overdue, so this daemon's own delays count against no peer.
  Duration get_running_time() const { return get_running_time(environment_.get_time()); }
  Duration get_running_time(TimePoint now) const {
    return running_time_ + (std::min(now, next_tick_) - last_tick_);
  }
  void request_tick(TimePoint time) { next_tick_ = std::min(next_tick_, time); }
  TimePoint get_next_tick() const { return next_tick_; }
  // Starts a tick and returns true, if one is due. The caller marks the awaited peers and calls
  // `check_peers`.
  bool start_tick();
  void check_peers();

  // Returns whether the result of `build_report` may have changed since the previous call.
  bool take_report_flag() { return std::exchange(has_new_report_, false); }
  HealthReport build_report() const;

 private:
  bool has_connectivity(Duration now) const {
    return now - message_time_ <= 3 * timing_.get_keepalive_interval();
  }
  void check_peer(Peer& peer);
  void record_probe_delay(Duration delay);
  void record_recovery(std::optional<Duration> silence_start);
  void reset_silent_peers();
  void update_health(Peer& peer);
  std::string describe_failure(const Peer& peer) const;
  void remove_unused_peers(Duration min_unused_time);
  void disconnect_peer(Peer& peer);

  Environment& environment_;
  Timing timing_;
  const SessionState& session_;
  RoutePointer route_;
  PlanSummary plan_;
  std::map<uint64_t, Peer> peers_;  // By incarnation.
  std::unordered_map<LinkId, Peer*> peers_by_link_;
  std::map<uint64_t, std::pair<LinkId, TimePoint>> join_links_;  // By incarnation, each with its expiry.
  Duration running_time_{};                                      // At `last_tick_`.
  TimePoint last_tick_ = environment_.get_time();
  TimePoint next_tick_ = kNever;
  Duration tick_delay_{};    // Of the last tick.
  Duration message_time_{};  // Of the last message from any peer.
  Duration connectivity_probe_time_{};
  size_t connected_count_ = 0;
  Duration max_round_trip_time_{};
  Duration probe_delay_{};  // Smoothed, from a probe to the next message of its peer.
  Duration queue_delay_{};  // As in LinkEvidence.
  bool is_orphaned_ = false;
  bool has_aged_peers_ = false;  // Since `reserve_peers` last looked for unused ones.
  bool has_new_report_ = false;
};

}  // namespace tgfs
