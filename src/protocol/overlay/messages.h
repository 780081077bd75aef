// The messages between daemons.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/environment.h"
#include "protocol/overlay/operation.h"
#include "protocol/overlay/partial_result.h"
#include "protocol/overlay/query_messages.h"

namespace tgfs {

// A daemon to the front end.
struct Join {
  DaemonIdentity identity;
  uint64_t generation = 0;         // Orders the incarnations of one name. From the last `offered_generation`.
  bool has_been_admitted = false;  // By this or an earlier front end.
  uint64_t epoch = 0;              // The newest that the daemon has seen.

  TGFS_FIELDS(identity, generation, has_been_admitted, epoch)
};

struct JoinReply {
  std::optional<Error> refusal;
  // If not 0, another incarnation has the name, and a Join with this generation replaces it.
  uint64_t offered_generation = 0;

  TGFS_FIELDS(refusal, offered_generation)
};

// The route of the receiving relay.
struct RouteReference {
  Digest digest;
  std::string encoded;  // Empty if it is the previous route sent on the link.

  TGFS_FIELDS(digest, encoded)
};

// Orders the front end's plans of the tree: its epoch, then a counter.
using PlanVersion = std::pair<uint64_t, uint64_t>;

// A parent to a child, which answers with a HealthReport. `incarnation`, in each message to a child, is that
// of the intended receiver: another daemon may have taken its address.
struct Heartbeat {
  uint64_t incarnation = 0;
  SessionState session;
  std::optional<RouteReference> route;  // The subtree that a relay is to monitor.
  PlanVersion plan_version;

  TGFS_FIELDS(incarnation, session, route, plan_version)
};

struct Fault {
  NodeId daemon = kNoNode;
  Health health = Health::kDown;
  std::string reason;

  bool operator==(const Fault&) const = default;
  TGFS_FIELDS(daemon, health, reason)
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
  Duration budget{};  // The time from receipt until a node must reply.
  std::optional<RouteReference> route;
  RangeSet targets;
  NodeArguments arguments;
  std::string_view operation;  // An encoded Operation.

  TGFS_FIELDS(incarnation, attempt, budget, route, targets, arguments, operation)
};

// A node sends one reply to a request. A relay sends one or more, over disjoint nodes; an empty one is
// progress.
struct Reply {
  AttemptId attempt;
  PartialResult result;

  TGFS_FIELDS(attempt, result)
};

struct Exit {
  uint64_t incarnation = 0;
  bool should_resume = true;

  TGFS_FIELDS(incarnation, should_resume)
};

using Message =
    std::variant<Request, Reply, Heartbeat, HealthReport, Join, JoinReply, Exit, QueryRequest, QueryReply>;

void send_message(Environment& environment, LinkId link, const Message& message);

}  // namespace tgfs
