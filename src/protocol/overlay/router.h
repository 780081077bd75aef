// Sends an operation down a route and gathers the replies, so that each node is counted exactly once. The
// front end and the relays share it.
//
// To bypass a relay, a daemon connects to that relay's children. Its links for this are bounded. Beyond the
// bound, one of its child relays does so as its proxy, and without a proxy it declines the targets, which
// leaves them to its parent. The front end keeps them, and tries again. See journal/bounded-bypass.md.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/common/awaited_response.h"
#include "protocol/overlay/hedge_policy.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/peer_table.h"

namespace tgfs {

using GatherId = uint64_t;

struct GatherRequest {
  std::string operation;  // An encoded Operation.
  RoutePointer route;
  RangeSet targets;
  NodeArguments arguments;
  TimePoint node_deadline;
  Duration min_probe_timeout{};  // These three are as in Request.
  uint32_t proxy_depth = 0;
  Duration host_silence{};
  bool is_health_check = false;  // The front end knows that the targets have failed.
  bool is_fetch = false;         // Its replies can be large.
  RangeSet confirmed_failures;   // Targets that the front end itself has already failed to reach.
};

struct RouterCounters {
  uint64_t hedge_count = 0;
  uint64_t retry_count = 0;
  uint64_t discarded_reply_count = 0;
};

class Router {
 public:
  // Receives each target of a gather once: as covered, as unreachable, or in `declined`, as in Reply.
  // `is_last` ends the gather. It must not call the router.
  using ResultHandler =
      std::function<void(GatherId gather, PartialResult result, const RangeSet& declined, bool is_last)>;

  Router(Environment& environment, Role role, const Timing& timing, const SessionState& session,
         ResultHandler on_result);

  // The caller chooses `id` and never reuses it. `request.targets` is not empty.
  void start_gather(GatherId id, GatherRequest request);
  void cancel_gather(GatherId id) { gathers_.erase(id); }

  // Returns false, without any effect, if `link` does not lead to a peer.
  bool handle_message(LinkId link, Message& message);
  void handle_link_closed(LinkId link, const Error& error);
  void advance_time();
  TimePoint get_wakeup() const;

  // Returns the nodes that have answered the front end after their parent could not connect to them.
  RangeSet take_cut_off_nodes() { return std::exchange(cut_off_nodes_, {}); }
  PeerTable& get_peers() { return peers_; }
  const RouterCounters& get_counters() const { return counters_; }

 private:
  // One request to one peer.
  struct Attempt {
    RoutePointer route;
    RoutePointer proxy;  // The peer, if it is not the root of `route`.
    LinkId link = kNoLink;
    RangeSet awaited;      // Targets on which the peer has not reported.
    RangeSet discarded;    // Targets whose reply was discarded, and is now up to the hedge.
    Duration send_time{};  // These three are values of `get_running_time`.
    Duration next_probe_time{};
    Duration next_hedge_time{};
    bool has_reply = false;
    bool is_hedged = false;
    bool is_confirmation = false;  // See `confirm_failures`.
    AwaitedResponse response;      // Until `awaited` is empty.

    // Once a relay has confirmed a request, each of its replies shows progress, whichever request it is for.
    Duration get_progress_time(const Peer& peer) const {
      return has_reply ? peer.last_reply_time : send_time;
    }
    const RoutePointer& get_receiver() const { return proxy ? proxy : route; }
  };

  struct Gather {
    GatherId id = 0;
    GatherRequest request;
    Duration budget{};  // From the start to `request.node_deadline`.
    Duration probe_timeout{};
    RangeSet pending;       // Targets that the handler has not received.
    RangeSet failed;        // Targets whose own failure an attempt has established.
    RangeSet disconnected;  // As in PartialResult.
    RangeSet unconfirmed;   // Disconnected targets that wait for a link of the front end.
    bool has_cut_off_node = false;
    RangeSet dialed;    // Targets that the front end has tried to reach by itself.
    RangeSet deferred;  // Targets that the front end could not reach, without evidence that they have failed.
    Duration retry_time{};              // For `deferred`; a value of `get_running_time`.
    TimePoint straggler_time = kNever;  // From then on, the front end asks the last few nodes directly.
    RoutePointer hedged_relay;          // That of the last hedge, until its outcome is known.
    std::vector<Attempt> attempts;
  };

  bool is_usable(const Gather& gather, const Peer& peer) const;
  void dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets);
  // No `route` argument may refer into `gather.attempts`, which these calls reallocate.
  void dispatch_to_peer(Gather& gather, const RoutePointer& route, const RangeSet& targets);
  // Returns false if this daemon has neither the links nor a proxy for it.
  bool bypass_relay(Gather& gather, const RoutePointer& route, const RangeSet& targets,
                    bool is_urgent = false);
  bool reserve_front_end_links(const Gather& gather, const RoutePointer& route, const RangeSet& targets,
                               bool is_urgent);
  void send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets);
  void repeat_attempt(Gather& gather, size_t index, const RangeSet& targets);
  // Returns those of `targets` that are pending, and that no hedge of the attempt has or had.
  static RangeSet find_unhedged_targets(const Gather& gather, size_t index, const RangeSet& targets);
  // Returns those of `targets` that are pending, and that no attempt awaits.
  static RangeSet find_abandoned_targets(const Gather& gather, const RangeSet& targets);
  // Returns those of the abandoned `targets` that cannot be tried again.
  RangeSet retry_abandoned_targets(Gather& gather, RangeSet targets);
  void retry_deferred_targets(Gather& gather);
  // Returns false when it has run out of links.
  bool confirm_failures(Gather& gather, const Route& route, const RangeSet& targets);
  bool has_attempt_failed(const Gather& gather, const Attempt& attempt, const Peer& peer) const;
  void hedge_stragglers(Gather& gather);
  Duration get_host_silence(const Gather& gather, const RoutePointer& route) const;
  void handle_reply(Peer& peer, Reply& reply);
  // Passes `result` to the handler, and gives up those of `candidates` that no attempt awaits.
  void deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates);
  void retry_failed_attempts();
  // Returns whether the operation can wait no longer for the root of `route`, which is silent.
  bool may_be_in_transit(const Gather& gather, const Peer& peer, const Route& route, Duration silence) const;
  bool is_overdue(const Gather& gather, const Route& route, Duration silence) const;
  Duration get_silence_limit(const Peer& peer) const;
  Duration get_probe_delay(const Gather& gather, const Peer& peer) const;
  void probe_silent_peers(Gather& gather);
  void hedge_silent_attempts(Gather& gather);
  // Returns a clock that stops while this daemon's tick is overdue, so its own delays are no peer's silence.
  Duration get_running_time(TimePoint now) const {
    return running_time_ + (std::min(now, next_tick_) - last_tick_);
  }
  Duration get_tick_interval() const {
    return std::min(timing_.hedge_delay, timing_.heartbeat_interval) / 10;
  }

  Environment& environment_;
  Role role_;
  Timing timing_;
  ResultHandler on_result_;
  PeerTable peers_;
  HedgePolicy hedge_policy_;
  std::map<GatherId, Gather> gathers_;
  Duration running_time_{};  // At `last_tick_`.
  TimePoint last_tick_;
  TimePoint next_tick_ = kNever;
  RangeSet cut_off_nodes_;
  RouterCounters counters_;
};

}  // namespace tgfs
