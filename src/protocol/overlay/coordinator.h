// The root of the overlay: admits daemons, keeps the tree planned, numbers operations and runs them to a
// deadline.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "protocol/overlay/daemon_config.h"
#include "protocol/overlay/failure_detector.h"
#include "protocol/overlay/invariant.h"
#include "protocol/overlay/roster.h"
#include "protocol/overlay/roster_saver.h"
#include "protocol/overlay/router.h"
#include "protocol/overlay/slow_relays.h"
#include "protocol/overlay/tree_plan.h"
#include "protocol/overlay/write_pauses.h"

namespace tgfs {

// The deadlines of one operation, which leave time to return its result within the caller's timeout.
struct Deadlines {
  Duration timeout{};
  TimePoint node;                 // A node replies with what it has.
  TimePoint end;                  // The front end stops waiting.
  bool skips_stragglers = false;  // It stops earlier, as soon as only stragglers remain.
};

// How an exchange ended. A target in none of these sets did not reply in time.
struct Coverage {
  RangeSet covered;
  RangeSet unreachable;  // The operation may have reached these nodes.
  RangeSet skipped;      // The operation was never sent to these nodes, which were known to have failed.
  std::vector<Failure> failures;  // Of covered nodes, and with EINPROGRESS of skipped stragglers.
  // If set, the states that were delivered must not be used, and every target has failed with this error.
  std::optional<Error> violation;
};

Coverage make_violated_coverage(const RangeSet& targets, const Error& violation);

// One trip down and up the tree.
struct Exchange {
  uint64_t operation_number = 0;
  OperationBody body;
  RangeSet targets;
  NodeArguments arguments;
  Deadlines deadlines;
  std::vector<PartialResult> known_results;  // Of targets that get no request, because they have replied.
  std::function<void(GatherId)> on_start;
  std::function<void(FirstReadResult)> on_first_read;
  // Receives states of disjoint nodes. An error fails the nodes of that state.
  std::function<Status(std::string_view state)> on_state;
  // Replaces `on_state` for a receiver that needs the nodes of each state.
  std::function<Status(const RangeSet& nodes, std::string_view state)> on_covered_state;
  std::function<void(Coverage)> on_done;
  bool opens_upload = false;       // It opens a group in `upload/`.
  std::optional<Duration> expiry;  // As in Request.

  bool is_health_check() const { return std::holds_alternative<HealthCheckOperation>(body); }
};

struct ExchangeProgress {
  Deadlines deadlines;
  RangeSet awaited_nodes;
  std::span<const Failure> failures;  // So far. Valid until the next event.
};

// Callbacks run from the StateMachine calls only, and may call the coordinator.
class Coordinator final : public StateMachine {
 public:
  using TimerId = std::pair<TimePoint, uint64_t>;
  using RosterWriter = RosterSaver::Writer;
  using QueryHandler = std::function<void(LinkId link, QueryRequest& request)>;
  using NoticeHandler = std::function<void(const EventNotice& notice)>;
  using SuccessorHandler = std::function<void(const ContactReport& report)>;
  using JoinCheck = std::function<Status(const DaemonIdentity& identity)>;

  struct ReplicationHandlers {
    std::string own_address;
    std::function<void(LinkId link, std::string_view bytes)> on_frame;
    // Gets each front end that a daemon names. Returns whether this one has stepped down.
    std::function<bool(const ContactReport& report)> check_other_front_end = [](const auto&) {
      return false;
    };
    RosterSaver::Mirror mirror;
  };

  Coordinator(Environment& environment, const Timing& timing, uint64_t epoch, uint32_t fan_out, Roster roster,
              RosterWriter save_roster, JoinCheck check_join);

  void handle_message(LinkId link, std::string_view bytes) override;
  void handle_link_closed(LinkId link, const Error& error) override;
  void advance_time() override;

  // Operation numbers continue from `number` as soon as this front end knows that it has a predecessor, so
  // that `results/NUMBER` never names another write.
  void set_restart_operation_number(uint64_t number);
  // Nodes accept an operation's requests only until `end_operation`, which must precede the caller's result.
  uint64_t begin_operation();
  void end_operation(uint64_t number);
  // Returns a number that no operation has or gets.
  uint64_t allocate_operation_number();
  // Nodes keep a group's members from `add_group` to `remove_group`.
  void add_group(uint64_t group);
  void remove_group(uint64_t group);
  // Lets `add_group` take the groups of the earlier front ends of `lineage_id`. Precedes the first event.
  // `number_bound` is their last one. Returns the first number that none of those front ends has used.
  uint64_t continue_lineage(uint32_t lineage_id, uint64_t number_bound) {
    session_.lineage_id = lineage_id;
    return last_operation_number_ = std::max(restart_operation_number_, number_bound);
  }
  // `on_bound` must save a bound for the successors, whose clock may be set back. It runs before a number
  // above the previous bound is used.
  void set_number_bound_handler(std::function<void(uint64_t)> on_bound) {
    on_number_bound_ = std::move(on_bound);
  }
  void raise_number_bound(uint64_t used_number);
  // Nodes keep every group of the earlier front ends, until `remove_group` names it or `should_retain` is
  // false.
  void retain_earlier_groups(bool should_retain);
  void begin_answer_version() { end_operation(session_.answer_version = begin_operation()); }

  Deadlines compute_deadlines(Duration timeout, bool skips_stragglers = false);
  GatherId start_exchange(Exchange exchange);
  // Ends the exchange with the replies that it has. Does nothing if it has ended.
  void finish_exchange(GatherId id);
  // Drops the exchange without calling it back. Does nothing if it has ended.
  void cancel_exchange(GatherId id);
  bool has_exchange(GatherId id) const { return exchanges_.contains(id); }
  std::optional<ExchangeProgress> find_exchange(GatherId id) const;
  bool awaits_only_stragglers(GatherId id) const;
  void set_query_handler(QueryHandler on_query) { on_query_ = std::move(on_query); }
  void set_notice_handler(NoticeHandler on_notice) { on_notice_ = std::move(on_notice); }
  // Precedes the first event.
  void set_replication_handlers(ReplicationHandlers handlers);
  // Saves a snapshot of the roster with `address`, which is empty without a standby. It also tells the
  // daemons where to join if this front end is lost.
  void record_standby(const std::string& address);
  TimerId start_timer(TimePoint time, std::function<void()> on_expiry);
  void cancel_timer(TimerId id) { timers_.erase(id); }

  void remove_daemons(const NameSet& names, std::function<void(Status)> on_done);
  // Ends every daemon that has a link, and refuses later joins.
  void send_exit(StopPolicy stop_policy);

  TimePoint get_time() { return environment_.get_time(); }
  Duration get_max_round_trip_time() { return router_.get_peers().get_max_round_trip_time(); }
  const Timing& get_timing() const { return timing_; }
  uint32_t get_fan_out() const { return fan_out_; }
  const Roster& get_roster() const { return roster_; }
  const Route& get_route() const { return *route_; }
  // Saves `history` with the roster, if it has changed.
  void save_job_history(std::string history);
  const SessionState& get_session() const { return session_; }
  Counters get_counters() const;

 private:
  struct ActiveExchange {
    Exchange exchange;
    Coverage coverage;
    TimerId deadline_timer;
    uint32_t plan_number = 0;
    RangeSet suspects;  // Targets that were suspect at the start.

    RangeSet find_awaited_nodes() const {
      return exchange.targets - coverage.covered - coverage.unreachable - coverage.skipped;
    }
  };

  struct ResultEvent {
    GatherId id = 0;
    PartialResult result;
    bool is_last = false;
    RangeSet declined;
  };

  Status check_daemon(const DaemonIdentity& identity) const;
  JoinReply admit_daemon(const Join& join);
  void handle_joins(LinkId link, std::span<Join> joins, bool is_batch);
  // A `save_status` that is an error refuses the joins that needed the save.
  void answer_joins(const Status& save_status, const RosterSaver::Joins& joins);
  void handle_save_result(const Status& status, const RosterSaver::Joins& joins);
  // After a change of the roster.
  void schedule_plan();
  void schedule_repair(TimePoint time);
  void update_plan();
  void update_slow_relays(const RangeSet& late_relays);
  void schedule_health_check(Duration delay);
  void start_health_checks();
  void handle_stragglers(GatherId id, const Stragglers& stragglers);
  void schedule_detector_tick();
  void advance_detector(Duration elapsed_time);
  // Ends the exchange if it awaits only stragglers that have had their time.
  void expire_stragglers(GatherId id);
  void apply_result(ResultEvent event);
  void deliver_results();
  void apply_health_report();
  void update_wakeup();

  Environment& environment_;
  Timing timing_;
  uint32_t fan_out_;
  Roster roster_;
  RosterSaver saver_;
  JoinCheck check_join_;
  QueryHandler on_query_;
  NoticeHandler on_notice_;
  ReplicationHandlers replication_;
  SessionState session_;
  Router router_;
  FailureDetector detector_;
  SlowRelays slow_relays_;
  WritePauses write_pauses_;
  RangeSet retained_groups_;                   // Those in `session_` that `add_group` has not named.
  RangeSet upload_groups_;                     // Of the open groups.
  std::map<GatherId, Stragglers> stragglers_;  // Of the exchanges that have any.
  RangeSet checked_nodes_;                     // The targets of the pending health checks.
  TimePoint recheck_time_;
  TimePoint min_repair_time_;
  TreePlan plan_;
  RoutePointer route_;
  std::map<GatherId, std::shared_ptr<ActiveExchange>> exchanges_;
  std::deque<ResultEvent> results_;
  std::map<TimerId, std::function<void()>> timers_;
  uint64_t next_id_ = 1;
  uint64_t operation_count_ = 0;
  uint64_t last_operation_number_ = 0;
  uint64_t number_bound_ = 0;
  std::function<void(uint64_t)> on_number_bound_ = [](uint64_t /*bound*/) {};
  uint64_t restart_operation_number_ = 0;
  uint64_t received_byte_count_ = 0;
  std::optional<TimerId> plan_timer_;
  bool has_predecessor_ = false;
  bool has_health_check_timer_ = false;
  bool has_detector_timer_ = false;
  bool has_slow_relay_timer_ = false;
  bool has_save_timer_ = false;
  bool needs_repair_ = false;
  bool needs_whole_plan_ = true;
  bool is_isolated_ = false;
  bool is_exiting_ = false;
};

}  // namespace tgfs
