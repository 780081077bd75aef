// Sends an operation down a route and gathers the replies, so that each node is counted exactly once. The
// front end and the relays share it. It awaits each node that does not refuse its connection, and reports the
// stragglers; FailureDetector decides about those.
//
// To bypass a relay, a daemon connects to that relay's children. Its links for this are bounded. Beyond the
// bound, one of its child relays does so as its proxy, and without a proxy it declines the targets, which
// leaves them to its parent. The front end keeps them, and tries again. See journal/bounded-bypass.md.
// A relay that shares its host with many nodes is bypassed only once HostSampler shows that this can help.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/overlay/hedge_policy.h"
#include "protocol/overlay/host_sampler.h"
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
  uint32_t proxy_depth = 0;  // These four are as in Request.
  bool is_host_lost = false;
  bool is_overdue = false;
  bool skips_stragglers = false;
  std::optional<Duration> expiry;  // As in Request, on this daemon's clock.
  bool is_health_check = false;    // The targets are not expected to respond.
  bool is_recheck = false;  // A health check of failed nodes. It does not await a link that has failed.
  bool is_fetch = false;    // Its replies can be large.

  void classify_operation(const Operation& decoded_operation);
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
  // Receives each change of a gather's stragglers. It must not call the router.
  using StragglerHandler = std::function<void(GatherId gather, const Stragglers& stragglers)>;

  Router(Environment& environment, Role role, const Timing& timing, const SessionState& session,
         ResultHandler on_result, StragglerHandler on_stragglers);

  // The caller chooses `id` and never reuses it. `request.targets` is not empty.
  void start_gather(GatherId id, GatherRequest request);
  void cancel_gather(GatherId id) { gathers_.erase(id); }

  // Returns false, without any effect, if `link` does not lead to a peer.
  bool handle_message(LinkId link, Message& message);
  void handle_link_closed(LinkId link, const Error& error);
  void advance_time();
  TimePoint get_wakeup() const { return peers_.get_next_tick(); }

  // Returns the nodes that have responded to the front end after their parent could not reach them.
  RangeSet take_cut_off_nodes() { return std::exchange(cut_off_nodes_, {}); }
  // Returns the front end's children whose replies have come later than two keepalive intervals.
  RangeSet take_late_relays() { return std::exchange(late_relays_, {}); }
  PeerTable& get_peers() { return peers_; }
  const RouterCounters& get_counters() const { return counters_; }

 private:
  // One request to one peer. Each time is a value of PeerTable::get_running_time.
  struct Attempt {
    RoutePointer route;
    RoutePointer proxy;  // The peer, if it is not the root of `route`.
    LinkId link = kNoLink;
    RangeSet awaited;                   // Targets on which the peer has not reported.
    RangeSet discarded;                 // Targets whose reply was discarded, and is now up to the hedge.
    RangeSet withheld;                  // Targets on the relay's host, which its hedge has left out so far.
    std::optional<RangeSet> colocated;  // The daemons on that host, from the first hedge on.
    Stragglers stragglers;              // From a relay's last reply.
    Duration send_time{};
    Duration next_hedge_time{};
    bool has_reply = false;
    bool is_hedged = false;
    bool has_sample = false;      // At the last check of its hedge.
    bool is_host_silent = false;  // HostState::kSilent, which stands for all of `colocated`.
    AwaitedResponse response;     // Until `awaited` is empty.

    // Once a relay has confirmed a request, each of its replies shows progress, whichever request it is for.
    Duration get_progress_time(const Peer& peer) const { return has_reply ? peer.reply_time : send_time; }
    const RoutePointer& get_receiver() const { return proxy ? proxy : route; }
    // Returns the targets that it has awaited.
    RangeSet end() {
      response = {};
      return std::exchange(awaited, {});
    }
  };

  struct Gather {
    GatherId id = 0;
    GatherRequest request;
    Duration start_time{};
    Duration time_limit{};  // From the start to `request.node_deadline`.
    RangeSet pending;       // Targets that the handler has not received.
    RangeSet refused;       // Targets that have refused an attempt's connection.
    RangeSet overdue;       // Targets below a relay that is long overdue. Their hedges skip the backoff.
    Stragglers stragglers;
    std::vector<Attempt> attempts;
    RoutePointer hedged_relay;  // That of the last hedge, until its outcome is known.
    // The rest is the front end's.
    RangeSet dialed;        // Targets that it has tried to reach by itself.
    RangeSet sample;        // Those that it has dialed in `confirm_failures`, and that have not responded.
    RangeSet late_sample;   // Those that it has dialed because a relay has reported them as late.
    RangeSet lasting_late;  // Nodes that relays have reported as late ever since `lateness_start`.
    Duration lateness_start{};
    RangeSet deferred;      // Targets that no attempt awaits, without evidence that they have failed.
    Duration retry_time{};  // For `deferred`.
    TimePoint last_hedge_time = kNever;  // See `hedge_last_targets`.
  };

  static bool is_usable(const Gather& gather, const Peer& peer);
  void dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets);
  // No `route` argument may refer into `gather.attempts`, which these calls reallocate.
  void dispatch_to_peer(Gather& gather, const RoutePointer& route, const RangeSet& targets);
  // Returns false if this daemon has neither the links nor a proxy for it.
  bool bypass_relay(Gather& gather, const RoutePointer& route, const RangeSet& targets,
                    bool is_urgent = false);
  bool reserve_front_end_links(const RoutePointer& route, const RangeSet& targets, bool is_urgent);
  bool is_host_lost(const Gather& gather, const RoutePointer& route);
  void send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets);
  void repeat_attempt(Gather& gather, size_t index, const RangeSet& targets);
  // Returns those of `targets` that are pending, and that no hedge of the attempt has or had.
  static RangeSet find_unhedged_targets(const Gather& gather, size_t index, const RangeSet& targets);
  // Returns those of `targets` that are pending, and that no attempt awaits.
  static RangeSet find_abandoned_targets(const Gather& gather, const RangeSet& targets);
  // Returns those of the abandoned `targets` that cannot be tried again.
  RangeSet retry_abandoned_targets(Gather& gather, RangeSet targets);
  void retry_deferred_targets(Gather& gather);
  void handle_reply(Peer& peer, Reply& reply);
  // Passes `result` to the handler, and gives up those of `candidates` that no attempt awaits.
  void deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates);
  void retry_failed_attempts(Gather& gather);

  // In router_stragglers.cpp.
  void probe_awaited_peers(Gather& gather);
  void update_stragglers(Gather& gather);
  Stragglers collect_stragglers(const Gather& gather);
  void confirm_stragglers(Gather& gather, Stragglers& stragglers);
  // Returns those of `targets` on which a relay's evidence does not count yet.
  RangeSet confirm_failures(Gather& gather, const RangeSet& targets);
  // Dials `targets` until `max_link_count` links await a response, and adds them to `sample`. Returns false
  // at that bound.
  bool dial_sample(Gather& gather, const Route& route, const RangeSet& targets, size_t max_link_count,
                   RangeSet& sample);

  // In router_hedges.cpp.
  void hedge_relays(Gather& gather);
  bool is_hedge_due(Gather& gather, size_t index);
  void hedge_attempt(Gather& gather, size_t index);
  // Starts a sample of the host of `route`, if it needs one for its `colocated` nodes. Returns whether it has
  // one.
  bool sample_host(const Gather& gather, const RoutePointer& route, const RangeSet& colocated);
  // Returns those of `targets` that a hedge may take now.
  RangeSet select_hedge_targets(Gather& gather, size_t index, const RangeSet& targets);
  // Returns whether a relay above that of the attempt has responded again since it was bypassed.
  bool has_responsive_ancestor(const Gather& gather, size_t index);
  void hedge_last_targets(Gather& gather);
  bool may_be_in_transit(const Gather& gather, const Peer& peer, const Route& route, Duration silence) const;
  // Returns whether the operation can wait no longer for the root of `route`, which sends nothing.
  bool is_overdue(const Gather& gather, const Route& route, Duration silence) const;

  Environment& environment_;
  Role role_;
  Timing timing_;
  ResultHandler on_result_;
  StragglerHandler on_stragglers_;
  PeerTable peers_;
  HedgePolicy hedge_policy_;
  HostSampler host_sampler_;
  std::optional<Duration> mass_silence_start_;  // See `confirm_stragglers`. It ends with all silence.
  std::map<GatherId, Gather> gathers_;
  RangeSet cut_off_nodes_;
  RangeSet late_relays_;
  RouterCounters counters_;
};

}  // namespace tgfs
