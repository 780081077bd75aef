// The relay's state machine: forwards requests to its subtree and merges the replies. All its state is soft.
#pragma once

#include <map>
#include <vector>

#include "filter/factory.h"
#include "protocol/overlay/child_daemon.h"
#include "protocol/overlay/filter_jobs.h"
#include "protocol/overlay/join_forwarder.h"
#include "protocol/overlay/query_relay.h"
#include "protocol/overlay/router.h"

namespace tgfs {

class Relay final : public ChildDaemon {
 public:
  Relay(Environment& environment, DaemonConfig config);

 private:
  // A relay has several parents while it, or its planned parent, is bypassed.
  struct Parent {
    RoutePointer route;                         // The last one received on the link.
    std::vector<RoutePointer> previous_routes;  // A new route can overtake a bulk request. Newest first.
    bool is_monitoring = false;
  };

  struct ForwardedRequest {
    LinkId link = kNoLink;
    AttemptId attempt;
    Operation operation;
    std::vector<PartialResult> results;  // Not yet sent to the parent.
    SharedReservation memory;            // Counts the request and `buffered_bytes`.
    size_t buffered_bytes = 0;
    size_t attached_bytes = 0;  // Of all first reads' contents so far.
    uint64_t target_count = 0;
    uint64_t covered_count = 0;
    Stragglers stragglers;
    TimePoint start_time;
    TimePoint flush_time;
    TimePoint keepalive_time;
    TimePoint deadline;
    bool has_replied = false;
    bool has_flushed = false;
    bool has_new_stragglers = false;
    bool has_last_result = false;  // Set after the flush of that result.
    size_t running_merge_count = 0;
  };

  bool accept_route(LinkId link, Request& request) override;
  void handle_request(LinkId link, Request& request, Operation& operation) override;
  void handle_heartbeat(LinkId link, const Heartbeat& heartbeat) override;
  void handle_answers(LinkId link, const QueryReply& reply) override { queries_.handle_reply(link, reply); }
  bool handle_child_message(LinkId link, Message& message) override;
  void release_link(LinkId link, const Error& error) override;
  void reconcile_session() override;
  void handle_parent_loss() override;
  void prepare_exit(const Exit* request) override;
  void run_timers() override;
  TimePoint finish_event() override;

  // Returns null, and closes `link`, if `reference` is malformed or names an unknown route.
  // `route` is the previous route on the link, and becomes the new one.
  RoutePointer resolve_route(LinkId link, const std::optional<RouteReference>& reference,
                             RoutePointer& route);
  void set_pause_end(TimePoint end);
  void limit_pause(LinkId link, PauseLimit limit);
  void refuse_request(LinkId link, const Request& request, const Operation& operation, const Error& error);
  std::optional<QuerySource> find_parent(GatherId gather) const;
  TimePoint choose_flush_time(const ForwardedRequest& request);
  void handle_result(GatherId gather, PartialResult result, const RangeSet& declined, bool is_last);
  void handle_stragglers(GatherId gather, const Stragglers& stragglers);
  void send_reply(ForwardedRequest& request, PartialResult result);
  void flush_results(GatherId gather, ForwardedRequest& request);
  void start_merge(GatherId gather, ForwardedRequest& request, std::shared_ptr<Filter> filter);
  void finish_merge(GatherId gather, PartialResult merged);
  void cancel_requests(const std::function<bool(const ForwardedRequest&)>& should_cancel);

  Router router_;
  FilterFactory filters_;
  FilterJobs filter_jobs_;
  QueryRelay queries_;
  JoinForwarder joins_;
  NoticeBatcher notices_;
  std::map<LinkId, Parent> parents_;
  std::map<GatherId, ForwardedRequest> requests_;
  GatherId next_gather_ = 1;
  TimePoint report_time_ = kNever;
  TimePoint pause_end_;  // See WritePauses.
};

}  // namespace tgfs
