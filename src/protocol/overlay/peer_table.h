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

struct Peer {
  LinkId link = kNoLink;
  Health health = Health::kUp;        // A new peer is presumed up.
  bool has_answered = false;          // On the current link.
  bool is_slow = false;               // A relay that has been silent since an operation was hedged around it.
  uint8_t reset_count = 0;            // Connections reset since the last message, while the peer was up.
  std::optional<Duration> probe_age;  // Set while a probe is unanswered.
  Duration silence{};                 // Since the last message from the peer.
  Duration unused_time{};             // Since an operation or the monitored route last needed the peer.
  Duration time_since_heartbeat{};
  // Positive for a while after a long silence. A relay that was cut off may still suspect healthy children,
  // so its faults are ignored and operations also go around it.
  Duration recovery_time_left{};
  Digest sent_route;
  RoutePointer monitored_route;  // Set while this daemon reports the peer's health.
  RoutePointer daemon;           // Gives the peer's role, incarnation and address.
  std::string reason;
  HealthReport report;
};

class PeerTable {
 public:
  // `session` outlives the table; heartbeats carry it.
  PeerTable(Environment& environment, const Timing& timing, const SessionState& session)
      : environment_(environment), timing_(timing), session_(session) {}

  // Monitors the children of `route`, and those of each relay among them that is not up. Null monitors
  // nothing.
  void set_route(RoutePointer route, PlanVersion plan_version);
  PlanVersion get_plan_version() const { return plan_version_; }

  // Returns the peer for the root of `route`. The reference is valid until `advance_time`.
  Peer& use_peer(const RoutePointer& route);
  // Returns the link to `peer`, opening one if there is none.
  LinkId connect_peer(Peer& peer);
  uint64_t get_opened_link_count() const { return opened_link_count_; }
  // Returns how a message on the peer's current link names `route`. A node needs none.
  static std::optional<RouteReference> reference_route(Peer& peer, const Route& route);
  void send_exit(bool should_resume);
  // A faster failure detection, for a peer that an operation awaits. A probe is a heartbeat. The caller calls
  // `advance_probes` at each `interval`, and `expire_probe` when the peer's `probe_age` is too high.
  void probe_peer(Peer& peer);
  void advance_probes(Duration interval);
  void expire_probe(Peer& peer) {
    set_health(peer, Health::kSuspect, "no answer to heartbeats during an operation");
  }

  // Records a message on `link`, and returns whether it is a peer's link.
  bool record_message(LinkId link);
  void handle_report(LinkId link, HealthReport report);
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
  void update_monitored_peers();
  void collect_monitored(const Route& route, std::map<uint64_t, RoutePointer>& monitored);
  void set_health(Peer& peer, Health health, std::string reason);
  void check_peer(Peer& peer);
  void send_heartbeat(Peer& peer);
  void disconnect_peer(Peer& peer);

  Environment& environment_;
  Timing timing_;
  const SessionState& session_;
  RoutePointer route_;
  PlanVersion plan_version_;
  std::map<uint64_t, Peer> peers_;  // By incarnation.
  std::unordered_map<LinkId, Peer*> peers_by_link_;
  TimePoint next_tick_ = kNever;
  uint64_t opened_link_count_ = 0;
  bool has_new_message_ = false;  // Since the last `advance_probes`.
  bool has_new_failure_ = false;
  bool has_new_report_ = false;
};

}  // namespace tgfs
