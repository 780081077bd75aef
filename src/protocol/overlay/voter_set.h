// The replicas that decide on the session's lasting state, and their quorums. See
// journal/takeover-protocol.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

// Random. It lasts as long as the replica's memory, so a replica that has lost its state has no vote.
using ReplicaId = uint64_t;
using ReplicaIds = std::set<ReplicaId>;

struct Voter {
  ReplicaId id = 0;
  std::string address;

  bool operator==(const Voter&) const = default;
  TGFS_FIELDS(id, address)
};

struct VoterSet {
  std::vector<Voter> front_ends;  // The primary that chose the set, and then its standby, if any.
  std::vector<Voter> witnesses;   // Node servers, each on a further host.

  // Invariant: any two quorums intersect. A quorum is both front ends, or one with a majority of all voters.
  // Without witnesses, it is the last front end.
  bool is_quorum(const ReplicaIds& ids) const;

  bool operator==(const VoterSet&) const = default;
  TGFS_FIELDS(front_ends, witnesses)
};

// While `next` is set, each decision needs a quorum of both sets.
struct Configuration {
  VoterSet current;
  std::optional<VoterSet> next;

  bool is_quorum(const ReplicaIds& ids) const {
    return current.is_quorum(ids) && (!next || next->is_quorum(ids));
  }
  // Both return the voters of either set, each once.
  std::vector<Voter> list_front_ends() const;
  std::vector<Voter> list_witnesses() const;

  bool operator==(const Configuration&) const = default;
  TGFS_FIELDS(current, next)
};

}  // namespace tgfs
