// The rules by which tgfs stops and resumes one process, as a pure function. See docs/control.md.
//
// Linux does not record who has stopped a process. But SIGCONT discards every pending SIGSTOP, and a stopped
// thread dequeues none. So tgfs sends SIGSTOP to one thread, and again once the process has stopped. While
// that second signal, the marker, is pending, the stop is still the one that tgfs has caused. Other programs
// signal the process rather than a thread, so their SIGSTOP is pending in another queue.
#pragma once

#include <optional>
#include <string>

#include "base/common/lease_set.h"
#include "base/common/stop_policy.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {

enum class StopPhase : uint8_t {
  kSignaled,  // Recorded before the first SIGSTOP.
  kMarking,   // The process has taken that signal. Recorded before the marker is sent.
  kMarked,    // The marker was seen pending in the stopped process.
  kUnproven,  // It may be the stop of tgfs or of another program. There is a holder that is no lease.
  kForeign,   // Another program or a debugger had stopped the process, and decides when it runs.
  // As kUnproven, for the stop of a session with another table. tgfs has sent SIGSTOP to the process, so that
  // the other session does not resume it.
  kJoined,
};

// One row of the stop table. Without holders, it is absent.
struct StopEntry {
  StopPhase phase = StopPhase::kSignaled;
  std::vector<StopHolder> holders;
  TimePoint confirmation_time;  // Of the stop, or of the last holder that has joined it.

  bool is_confirmed() const { return phase != StopPhase::kSignaled && phase != StopPhase::kMarking; }
  // Of the leases of the node server with the incarnation `server`, or kNever.
  TimePoint get_next_expiry(uint64_t server) const;
  auto operator<=>(const StopEntry&) const = default;
};

struct StopObservation {
  std::optional<StopState> state;  // Empty if it was not read.
  bool is_traced = false;
  bool has_own_signal = false;    // SIGSTOP is pending in the thread that tgfs has last signaled.
  bool has_foreign_stop = false;  // SIGSTOP is pending in the process.
  bool has_pending_resume = false;
  bool is_sender_alive = true;              // The node server that has last sent SIGSTOP.
  bool has_uninterruptible_thread = false;  // Read only for a kHold whose lease has expired.
  bool has_other_marker = false;            // Read only for the first holder of a stopped process.
};

// Each event also ends the expired leases.
struct StopEvent {
  enum class Kind : uint8_t {
    kHold,  // `stop` or `stop_for`. Idempotent, and repeated until the entry is confirmed.
    kHit,   // A thread is in the stop of its hit. Idempotent within one stop.
    kRenew,
    kRelease,
    kResume,
    kPoll,        // By a node server that has a holder, while it has no kHold in progress.
    kExpire,      // By its watchdog.
    kEndSession,  // With StopPolicy::kKeepHolders, ends only the leases of `caller.server`.
    kAdopt,       // The holders of `previous_session` pass to `caller`, and its leases end.
  };

  Kind kind = Kind::kExpire;
  StopHolder caller;  // Has the new expiry for kHold, kHit and kRenew.
  std::span<const LeaseOwner> open_owners;
  StopPolicy policy = StopPolicy::kKeepHolders;
  uint64_t previous_session = 0;
  // For a kHold with a lease, whose time restarts until the stop is confirmed.
  Duration lease_duration{};
  bool is_repeated = false;  // `caller.expiry` is then the `caller_expiry` of the previous transition.
  TimePoint hit_time;
};

// A stop signal is sent after the new entry is saved, and SIGCONT before, so that a crash between the two
// leaves no stop without an entry.
enum class StopSignal : uint8_t {
  kNone,
  kStopThread,
  kStopProcess,  // To the other holders, this is another program's SIGSTOP.
  kContinue,
};

struct StopTransition {
  StopEntry entry;
  StopSignal signal = StopSignal::kNone;
  Status status;                     // The entry and the signal apply even after an error.
  bool is_unresolved = false;        // kEndSession has kept the session's holder of an unproven stop.
  TimePoint caller_expiry = kNever;  // After kHold.
  bool joins_own_lease = false;      // kHit has found the lease of another thread's hit.
};

StopTransition compute_stop_transition(StopEntry entry, const StopObservation& observation,
                                       const StopEvent& event, TimePoint now);

}  // namespace tgfs::process
