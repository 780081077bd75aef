// What a communication library has pending, in terms that all libraries share.
#pragma once

#include <memory>

#include "base/evidence/communication.h"

namespace tgfs::communication {

inline constexpr int64_t kMaxRankCount = int64_t{1} << 23;
inline constexpr size_t kMaxRequestCount = 4096;
inline constexpr int64_t kAnySource = -1;

// An intracommunicator, or a process group.
struct Group {
  std::string context;  // Equal on all members. Empty for the world.
  uint32_t size = 0;
  std::vector<uint32_t> world_ranks;  // By rank in the group. Empty if the two are equal.

  // Returns nothing if `rank` is not in the group.
  std::optional<uint32_t> find_world_rank(int64_t rank) const;
};
using GroupPointer = std::shared_ptr<const Group>;

struct Request {
  evidence::OperationKind kind = evidence::OperationKind::kCollective;
  GroupPointer group;           // Null if it is unknown.
  std::optional<int64_t> peer;  // A rank in `group`, or kAnySource. Of a collective, the root.
  std::optional<int64_t> tag;
  std::optional<int64_t> byte_count;
  std::string unknown_reason;
  std::string call;
  std::optional<int64_t> collective_count;
  bool is_nonblocking = false;          // Of a collective.
  int64_t internal_tag = 0;             // The messages of one nonblocking collective share it.
  std::optional<int64_t> awaited_peer;  // Of a collective, the source of one of its pending receives.
};

using evidence::kForeignGroupReason;

// The collectives that one back end of a process group has started.
struct GroupCount {
  GroupPointer group;
  std::string_view backend;
  int64_t collective_count = 0;
};

struct State {
  std::string library;
  uint32_t rank = 0;
  uint32_t world_size = 0;
  // Each message that a collective has pending is one request of the kind kCollective.
  std::vector<Request> requests;
  std::string unknown_reason;  // Why requests may be missing.
  std::optional<int64_t> total_collective_count;
  std::vector<GroupCount> group_counts;
  GroupPointer argument_group;  // The one whose handle the caller has passed.
  // A collective may run on communicators of the library's own, whose ranks differ from the program's.
  bool has_internal_groups = false;
  bool has_foreign_group = false;
  bool has_probe_requests = false;  // A blocking probe is among `requests`.
};

evidence::Communication describe_state(const State& state);

}  // namespace tgfs::communication
