// The messages between daemons.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/environment.h"
#include "protocol/overlay/event_messages.h"
#include "protocol/overlay/operation.h"
#include "protocol/overlay/partial_result.h"
#include "protocol/overlay/query_messages.h"
#include "protocol/overlay/stragglers.h"

namespace tgfs {

// Identifies the set of a roster's nodes. From it, a front end that has lost its roster knows what it lacks.
struct RosterSummary {
  uint64_t roster_id = 0;  // Random. It lasts as long as the saved roster.
  uint64_t node_count = 0;
  uint64_t name_checksum = 0;  // The sum of the digests of the nodes' names.
  RosterVersion version;

  bool operator==(const RosterSummary&) const = default;
  TGFS_FIELDS(roster_id, node_count, name_checksum, version)
};

// Orders the front end's plans of the tree: its epoch, then a counter.
using PlanVersion = std::pair<uint64_t, uint64_t>;

struct PlanSummary {
  PlanVersion version;
  RosterSummary roster;
  bool is_relayed = false;        // The sender is not the front end.
  uint64_t first_generation = 0;  // As in JoinReply, which this can overtake.

  TGFS_FIELDS(version, roster, is_relayed, first_generation)
};

// A daemon to the front end.
struct Join {
  DaemonIdentity identity;
  uint64_t generation = 0;          // Orders the incarnations of one name. From a JoinReply, or 0.
  bool has_been_admitted = false;   // By this or an earlier front end.
  uint64_t epoch = 0;               // The newest that the daemon has seen.
  uint32_t front_end_id = 0;        // That of `epoch`.
  PlanSummary plan;                 // The newest that the daemon has seen.
  std::vector<LinkId> return_path;  // Each relay on the way appends the link on which it received the join.

  std::string front_end_address;  // As in the SessionState of `epoch`.
  std::string standby_address;    // Likewise.

  TGFS_FIELDS(identity, generation, has_been_admitted, epoch, front_end_id, plan, return_path,
              front_end_address, standby_address)
};

struct JoinReply {
  std::optional<Error> refusal;
  // If not 0, another incarnation has the name, and a Join with this generation replaces it.
  uint64_t offered_generation = 0;
  uint64_t replaced_incarnation = 0;  // That other incarnation.
  std::vector<LinkId> return_path;
  uint64_t first_generation = 0;  // For an admitted daemon that has no generation yet.
  bool is_temporary = false;      // The daemon joins again after the `refusal`.

  TGFS_FIELDS(refusal, is_temporary, offered_generation, replaced_incarnation, return_path, first_generation)
};

// A daemon to the relay through which it joins, or a relay to its parent.
struct JoinBatch {
  std::vector<Join> joins;
  bool should_keep_link =
      false;  // The batch is the sender's own join, and the receiver its preferred parent.

  TGFS_FIELDS(joins, should_keep_link)
};

struct JoinReplyBatch {
  std::vector<JoinReply> replies;

  TGFS_FIELDS(replies)
};

// The route of the receiving relay.
struct RouteReference {
  Digest digest;
  std::string encoded;  // Empty if it is the previous route sent on the link.

  TGFS_FIELDS(digest, encoded)
};

// A parent to a child, which answers with a HealthReport. `incarnation`, in each message to a child, is that
// of the intended receiver: another daemon may have taken its address.
struct Heartbeat {
  uint64_t incarnation = 0;
  SessionState session;
  std::optional<RouteReference> route;  // The subtree that a relay is to monitor.
  PlanSummary plan;
  bool is_orphaned = false;  // The sender has lost its own parent, and is trying to join.
  Duration send_time{};      // On the sender's clock. See DelayEstimator.

  TGFS_FIELDS(incarnation, session, route, plan, is_orphaned, send_time)
};

struct Fault {
  RangeSet daemons;
  Health health = Health::kDown;
  std::string reason;

  bool operator==(const Fault&) const = default;
  TGFS_FIELDS(daemons, health, reason)
};

// The sender's descendants. One that is in neither list has not answered or failed yet. A relay also sends a
// report whenever it changes.
struct HealthReport {
  Digest route_digest;
  RangeSet up;
  std::vector<Fault> faults;

  bool operator==(const HealthReport&) const = default;
  TGFS_FIELDS(route_digest, up, faults)
};

struct AttemptId {
  uint64_t gather = 0;
  uint32_t index = 0;

  TGFS_FIELDS(gather, index)
};

// Sorted by node.
using NodeArguments = std::vector<std::pair<NodeId, std::string>>;

struct Request {
  uint64_t incarnation = 0;
  AttemptId attempt;
  Duration time_limit{};  // The time from `send_time` until the reply is due.
  std::optional<RouteReference> route;
  RangeSet targets;
  NodeArguments arguments;
  std::string_view operation;  // An encoded Operation.
  // If not 0, the receiver is a proxy: it bypasses the root of `route`. Counts the proxies so far.
  uint32_t proxy_depth = 0;
  bool is_host_lost = false;      // For a proxy: the host of that root ignores new connections.
  bool is_overdue = false;        // For a proxy: the operation has long awaited a relay above the targets.
  bool skips_stragglers = false;  // As in Deadlines.
  Duration send_time{};           // As in Heartbeat.
  // Only for a write or its renewal: no part of the write starts from this time on, of the sender's clock.
  std::optional<Duration> expiry;

  // `operation` is last, so that the send queues of links can share it.
  TGFS_FIELDS(incarnation, attempt, time_limit, route, targets, arguments, proxy_depth, is_host_lost,
              is_overdue, skips_stragglers, send_time, expiry, operation)
};

// A node sends one reply to a request. A relay sends one or more, over disjoint nodes; an empty one is
// progress.
struct Reply {
  AttemptId attempt;
  PartialResult result;
  RangeSet declined;         // Targets that the sender gives up without any evidence that they have failed.
  bool is_admitted = false;  // It answers a fetch within the front end's window, so no link refuses it.
  Stragglers stragglers;     // Replaces those of the attempt's earlier replies.

  TGFS_FIELDS(attempt, is_admitted, result, declined, stragglers)  // make_refused_reply depends on the order.
};

struct Exit {
  uint64_t incarnation = 0;
  StopPolicy stop_policy = StopPolicy::kResumeProven;

  TGFS_FIELDS(incarnation, stop_policy)
};

// A parent to a relay, after the read that began a pause of writes. See WritePauses.
struct PauseLimit {
  Duration remaining_time{};

  TGFS_FIELDS(remaining_time)
};

// A child to a parent, which answers with a ClockReply. See ParentClock.
struct ClockQuery {
  Duration child_time{};

  TGFS_FIELDS(child_time)
};

struct ClockReply {
  Duration child_time{};  // That of the query.
  Duration parent_time{};

  TGFS_FIELDS(child_time, parent_time)
};

// A standby to a relay or node server, which answers with a ContactReport.
struct ContactQuery {};

// Also the answer to a front end whose standby has taken over, and with only `front_end_address` a standby's
// answer to a Join.
struct ContactReport {
  Duration silence{};  // Since the sender's last contact with the session.
  uint64_t epoch = 0;
  std::string front_end_address;  // As in the SessionState of `epoch`.
  std::string sender_address;

  TGFS_FIELDS(silence, epoch, front_end_address, sender_address)
};

// Between a front end, its standby and their witnesses. See replication.h.
struct StandbyFrame {
  std::string_view bytes;

  TGFS_FIELDS(bytes)
};

using Message = std::variant<Request, Reply, Heartbeat, HealthReport, Join, JoinReply, Exit, QueryRequest,
                             QueryReply, JoinBatch, JoinReplyBatch, EventNotice, ContactQuery, ContactReport,
                             StandbyFrame, PauseLimit, ClockQuery, ClockReply>;

void send_message(Environment& environment, LinkId link, const Message& message);

}  // namespace tgfs
