// The cursor of one open `events` group. See protocol/overlay/event_messages.h and docs/events.md.
#pragma once

#include "base/selectors/path.h"
#include "protocol/front_end/accounting.h"
#include "protocol/front_end/group_service.h"

namespace tgfs {

// Returns EINVAL if `path` is a group of `events` with options that do not apply to it.
Status check_event_options(const Path& path);

// What a client has received. It lets any front end of the lineage continue.
struct EventCursor {
  // The client has the events that a node took for an operation below this, and no others.
  uint64_t next_operation = 1;
  std::vector<std::pair<uint64_t, RangeSet>> exceptions;  // The nodes with another such number.
  uint64_t exit_count = 0;
  std::optional<RangeSet> absent_nodes;

  TGFS_FIELDS(next_operation, exceptions, exit_count, absent_nodes)
};

// Invariant: an operation confirms a node's events only after a read has presented a cursor beyond them.
// Its operations change no member, so they are not ordered with those of the group.
class EventSubscription {
 public:
  EventSubscription(Coordinator& coordinator, std::shared_ptr<MemoryBudget> budget, MemberFiles files,
                    std::shared_ptr<const Membership> membership, const GroupOptions& options);
  EventSubscription(const EventSubscription&) = delete;
  ~EventSubscription();

  // Returns the next events or change of the members' outcomes, or within the timeout a result that has
  // neither. Cancels an earlier read. Returns ESRCH once the exit of every member has been returned.
  // `wait_duration` is the part of the timeout that has passed.
  void read_events(Duration wait_duration, Callback<EventResult> on_done);
  // Makes the nodes repeat the events after `cursor`. Precedes the first read.
  void restore_cursor(const EventCursor& cursor, std::string_view encoded_cursor);
  // Returns that of the latest result.
  const std::string& get_cursor() const { return cursor_; }
  // Fails a waiting read with ECANCELED. Its events remain for the next one.
  void cancel_read();
  void handle_notice(const EventNotice& notice);

 private:
  struct WaitingRead {
    Callback<EventResult> on_done;
    TimePoint sweep_time;  // All nodes are asked then, which proves that they are quiet. kNever afterward.
    TimePoint deadline;
    TimePoint news_deadline = kNever;  // The first news waits until then for other replies.
  };

  struct RunningExchange {
    GatherId id = 0;
    RangeSet awaited_nodes;
  };

  void advance_read();
  void schedule_advance(TimePoint time);
  bool has_news() const;
  void check_topology(TimePoint now);
  void start_exchange(Duration timeout);
  NodeArguments make_arguments(const RangeSet& targets) const;
  Status add_state(uint64_t number, const RangeSet& covered_nodes, std::string_view state);
  void finish_exchange(uint64_t number, const Coverage& coverage);
  // Forgets why `nodes` had no reply.
  void clear_failures(const RangeSet& nodes);
  RangeSet get_awaited_nodes() const;
  // Returns the nodes that have failed or given no reply.
  RangeSet get_absent_nodes() const;
  void finish_read();
  Result<Report> render_report();
  EventCursor build_cursor() const;

  Coordinator& coordinator_;
  std::shared_ptr<MemoryBudget> budget_;
  MemberFiles files_;
  std::shared_ptr<const Membership> membership_;
  Format format_;
  Duration timeout_;
  std::optional<WaitingRead> read_;
  Coordinator::TimerId timer_;
  std::string cursor_;
  bool has_result_ = false;

  // Invariant: a node is in one exchange at a time, and in none while `events_` has its reply.
  RangeSet due_nodes_;                             // They may have events.
  std::map<uint64_t, RunningExchange> exchanges_;  // By operation.
  uint64_t first_operation_ = 0;
  uint64_t last_operation_ = 0;
  std::map<NodeId, uint64_t> first_lost_operations_;  // See EventsArgument.
  EventClasses events_;
  RangeSet event_nodes_;  // Those of the replies in `events_`.
  MemoryReservation event_memory_{budget_, MemoryUse::kRead};
  uint64_t exit_count_ = 0;

  // Of the last exchange of each node.
  RangeSet silent_nodes_;
  std::vector<Failure> failures_;
  std::optional<Error> violation_;
  std::optional<RangeSet> reported_absent_nodes_;  // Empty before the first result.

  // At the last check.
  RangeSet failed_daemons_;  // Also the nodes that have missed an exchange since.
  uint32_t plan_number_ = 0;
  TimePoint topology_check_time_;
};

}  // namespace tgfs
