// Ranks whose arguments break the rule that the other ranks follow.
#pragma once

#include "tgfs/diagnosis/wait_graph.h"

namespace tgfs::diagnosis {

// `ranks` use `value`, such as `tag 777`, where `other_ranks` use `other_value`.
struct Mismatch {
  RangeSet ranks;
  std::string value;
  RangeSet other_ranks;
  std::string other_value;
  bool is_message = false;  // `ranks` send, and `other_ranks` receive from them.
};

// The position in the wait-for graph that makes ranks suspects.
enum class Role : uint8_t { kNone, kSink, kLockOwner, kCycle, kAwaitedPeer };

struct Culprits {
  RangeSet ranks;
  Role role = Role::kNone;
  std::optional<Mismatch> mismatch;
  std::string observation;  // About the first rank, without the subject, such as `did not respond`.
};

// Finds a message whose receiver waits for its sender with another tag or communicator.
std::optional<Culprits> find_message_mismatch(const WaitGraph& graph);
// Finds the receivers that have an unmatched message from the offset that all other receivers use as source.
std::optional<Culprits> find_source_mismatch(const WaitGraph& graph);
// Finds the few ranks on a cycle whose peer or tag differs from that of the others.
std::optional<Culprits> find_cycle_mismatch(const WaitGraph& graph);
// Finds the minority in a collective whose communicator, root, size or count of collectives differs.
std::optional<Culprits> find_collective_mismatch(const WaitGraph& graph);

}  // namespace tgfs::diagnosis
