// The states of a front end and its standby, as one transition function. See journal/takeover-protocol.md.
#pragma once

#include <cstdint>

namespace tgfs {

enum class TakeoverPhase : uint8_t {
  kLeading,    // Serves the session. A change to or from this phase starts another process.
  kFollowing,  // Copies the primary's state.
  kPolling,    // Asks the voters about the primary, without any effect on them.
  kElecting,   // Collects their promises for a new epoch, and their records.
};

struct TakeoverEvidence {
  // Another front end has a higher epoch. Or it may have the session's state, of which this one has none.
  bool is_superseded = false;
  bool is_primary_suspect = false;
  // The other front end is a standby too, and has the better state. Or a daemon still has a primary, and no
  // voter could object to a takeover.
  bool must_yield = false;
  bool has_loss_quorum = false;     // A quorum, with this front end, has lost the primary.
  bool has_promise_quorum = false;  // Likewise for the promises, and this front end has their newest records.
  // No quorum can form: the other front end has lost its state, or the operator has given it up.
  bool is_last_front_end = false;
};

constexpr TakeoverPhase get_next_phase(TakeoverPhase phase, const TakeoverEvidence& evidence) {
  using enum TakeoverPhase;
  if (phase == kLeading) return evidence.is_superseded ? kFollowing : kLeading;
  if (!evidence.is_primary_suspect) return kFollowing;
  if (phase == kFollowing || evidence.must_yield) return kPolling;
  if (phase == kPolling) return evidence.has_loss_quorum || evidence.is_last_front_end ? kElecting : kPolling;
  if (evidence.is_superseded) return kPolling;
  return evidence.has_promise_quorum || evidence.is_last_front_end ? kLeading : kElecting;
}

}  // namespace tgfs
