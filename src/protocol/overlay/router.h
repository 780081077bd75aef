// Sends an operation down a route and gathers the replies, so that each node is counted exactly once. The
// front end and the relays share it.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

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
};

struct RouterCounters {
  uint64_t hedge_count = 0;
  uint64_t retry_count = 0;
  uint64_t discarded_reply_count = 0;
};

class Router {
 public:
  // Receives each target of a gather once, as covered or as unreachable. `is_last` ends the gather. It must
  // not call the router.
  using ResultHandler = std::function<void(GatherId gather, PartialResult result, bool is_last)>;

  Router(Environment& environment, const Timing& timing, const SessionState& session,
         ResultHandler on_result);

  // The caller chooses `id` and never reuses it. `request.targets` is not empty.
  void start_gather(GatherId id, GatherRequest request);
  void cancel_gather(GatherId id) { gathers_.erase(id); }

  // Returns false, without any effect, if `link` does not lead to a peer.
  bool handle_message(LinkId link, Message& message);
  void handle_link_closed(LinkId link, const Error& error);
  void advance_time();
  TimePoint get_wakeup() const;

  PeerTable& get_peers() { return peers_; }
  const RouterCounters& get_counters() const { return counters_; }

 private:
  // One request to one peer.
  struct Attempt {
    RoutePointer route;
    LinkId link = kNoLink;
    RangeSet awaited;  // Targets on which the peer has not reported.
    Duration silence{};
    TimePoint next_probe_time;
    bool is_hedged = false;
  };

  struct Gather {
    GatherId id = 0;
    GatherRequest request;
    Duration probe_timeout{};
    RangeSet pending;  // Targets that the handler has not received.
    std::vector<Attempt> attempts;
  };

  void dispatch_to_children(Gather& gather, const Route& route, const RangeSet& targets);
  void dispatch_to_peer(Gather& gather, RoutePointer route, const RangeSet& targets);
  void send_request(Gather& gather, const RoutePointer& route, Peer& peer, const RangeSet& targets);
  void handle_reply(LinkId link, Reply& reply);
  // Passes `result` to the handler, with those of `candidates` as unreachable that no attempt awaits.
  void deliver_result(Gather& gather, PartialResult result, const RangeSet& candidates);
  void retry_failed_attempts();
  // Starts no hedge once the count of opened links has reached `max_opened_link_count`.
  void hedge_silent_attempts(Gather& gather, uint64_t max_opened_link_count);
  void probe_silent_peers(Gather& gather);
  Duration get_tick_interval() const { return timing_.hedge_delay / 5; }

  Environment& environment_;
  Timing timing_;
  ResultHandler on_result_;
  PeerTable peers_;
  std::map<GatherId, Gather> gathers_;
  TimePoint next_tick_ = kNever;
  RouterCounters counters_;
};

}  // namespace tgfs
