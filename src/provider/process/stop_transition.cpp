#include "provider/process/stop_transition.h"

#include <algorithm>

namespace tgfs::process {
namespace {

using enum StopPhase;
using Kind = StopEvent::Kind;

bool is_running(const StopObservation& observation) {
  return observation.state == StopState::kRunning && !observation.has_own_signal;
}

// A session has one `stop` on a process.
void add_holder(StopEntry& entry, StopHolder holder) {
  if (!holder.is_lease()) holder.owner = kNoLeaseOwner;
  std::erase_if(entry.holders, [&](const StopHolder& other) {
    return other == holder || (!holder.is_lease() && !other.is_lease() && other.session == holder.session);
  });
  entry.holders.insert(std::ranges::upper_bound(entry.holders, holder), holder);
}

// No expiry may resume the process any more. Each session keeps a holder, so that its `down` names it.
void lose_proof(StopEntry& entry) {
  entry.phase = kUnproven;
  for (const StopHolder& holder : std::exchange(entry.holders, {}))
    add_holder(entry, {holder.session, holder.server});
}

// Accounts for what other programs have done since the previous event.
void apply_observation(StopEntry& entry, const StopObservation& observation, Kind kind) {
  // A lease must end even if its node server has died before the marker.
  const bool is_abandoned = !entry.is_confirmed() && !observation.is_sender_alive &&
                            std::ranges::none_of(entry.holders, &StopHolder::is_lease);
  if ((entry.phase == kMarked || is_abandoned) && !observation.has_own_signal) lose_proof(entry);
  if (entry.phase == kJoined) {
    if (!observation.has_foreign_stop) lose_proof(entry);
  } else if (observation.has_foreign_stop && (entry.phase == kUnproven || !observation.has_own_signal)) {
    entry.phase = kForeign;
  }
  // A debugger can run a process whose stop takes effect again at the detach. A tracer also hides a signal
  // between its dequeue and the stop, so only the sender gives up an unconfirmed stop.
  const bool has_left_stop = is_running(observation) && (entry.phase == kForeign || !observation.is_traced) &&
                             (entry.is_confirmed() || kind == Kind::kPoll);
  // A stop signal would have discarded the pending SIGCONT.
  if (has_left_stop || (observation.has_pending_resume && entry.phase != kForeign)) entry = {};
}

// Advances an unconfirmed stop.
StopSignal confirm_stop(StopEntry& entry, const StopObservation& observation) {
  if (entry.is_confirmed() || !observation.state || observation.state == StopState::kRunning)
    return StopSignal::kNone;
  if (!observation.has_own_signal) {
    entry.phase = kMarking;
    return StopSignal::kStopThread;
  }
  // While a tracer delays the signal of a hit, a running thread can take that of another program.
  if (observation.has_foreign_stop && observation.state == StopState::kStopping) {
    entry.phase = kForeign;
  } else if (entry.phase == kMarking || observation.state == StopState::kStopped) {
    entry.phase = kMarked;
  }
  return StopSignal::kNone;
}

// The time in which a thread or the node server waits for a CPU does not count toward a lease. One that the
// watchdog has ended stays expired, so that a node server does not stop the process again after a pause.
StopHolder restart_lease(StopEntry& entry, const StopObservation& observation, const StopEvent& event,
                         TimePoint now) {
  StopHolder holder = event.caller;
  const bool has_stopped =
      observation.state == StopState::kStopped || observation.state == StopState::kDebugged;
  const bool awaits_cpu = holder.expiry <= now && !observation.has_uninterruptible_thread;
  if (event.kind != Kind::kHold || !holder.is_lease() || (event.is_repeated && !has_stopped && !awaits_cpu))
    return holder;
  if (event.is_repeated && std::erase(entry.holders, holder) == 0) return holder;
  holder.expiry = std::max(holder.expiry, now + event.lease_duration);
  if (event.is_repeated) add_holder(entry, holder);
  return holder;
}

StopSignal hold_process(StopEntry& entry, const StopObservation& observation, const StopHolder& holder) {
  if (entry.holders.empty()) entry.phase = observation.state == StopState::kRunning ? kSignaled : kForeign;
  const bool is_new = entry.holders.empty();
  add_holder(entry, holder);
  if (is_new && !holder.is_lease() && observation.has_other_marker && !observation.has_foreign_stop) {
    entry.phase = kJoined;
    return StopSignal::kStopProcess;
  }
  if (!entry.is_confirmed() && (is_new || is_running(observation))) {
    entry.phase = kSignaled;
    return StopSignal::kStopThread;
  }
  // A `stop` must outlast the debugger, whose stop hides whether another program has stopped the process.
  if (!holder.is_lease() && (observation.state == StopState::kDebugged || is_running(observation)) &&
      (entry.phase == kForeign || entry.phase == kUnproven)) {
    entry.phase = kUnproven;
    return StopSignal::kStopThread;
  }
  return confirm_stop(entry, observation);
}

// Returns whether the caller already had a lease in this stop.
bool add_hit(StopEntry& entry, const StopObservation& observation, const StopEvent& event) {
  // A later hit proves that the process has left the stop, although its signal can look like the marker.
  if (entry.is_confirmed() && entry.confirmation_time < event.hit_time) entry = {};
  // These holders have taken the hit for another program's stop.
  if (!observation.has_own_signal && entry.phase != kJoined) entry.phase = kSignaled;
  StopHolder holder = event.caller;
  const auto lease = std::ranges::find_if(entry.holders, [&](const StopHolder& other) {
    return other.is_lease() && other.server == holder.server && other.owner == holder.owner;
  });
  const bool has_lease = lease != entry.holders.end();
  if (has_lease) {
    holder.expiry = std::max(holder.expiry, lease->expiry);
    entry.holders.erase(lease);
  }
  add_holder(entry, holder);
  return has_lease && observation.has_own_signal;
}

void end_session(StopTransition& transition, const StopObservation& observation, const StopEvent& event) {
  StopEntry& entry = transition.entry;
  std::erase_if(entry.holders, [&](const StopHolder& holder) {
    return holder.is_lease() &&
           (event.policy == StopPolicy::kKeepHolders ? holder.server == event.caller.server
                                                     : holder.session == event.caller.session);
  });
  const auto holder = std::ranges::find(entry.holders, event.caller.session, &StopHolder::session);
  if (holder == entry.holders.end() || event.policy == StopPolicy::kKeepHolders) return;
  transition.is_unresolved =
      (entry.phase == kUnproven || entry.phase == kJoined) && event.policy == StopPolicy::kResumeProven;
  if (transition.is_unresolved) return;
  entry.holders.erase(holder);
  if (event.policy == StopPolicy::kLeaveStopped) {
    const bool is_shared = entry.phase == kMarked && !entry.holders.empty();
    // A signal that has yet to take effect would otherwise be taken for that of a later holder.
    if (is_shared || (observation.has_own_signal && observation.state != StopState::kStopped))
      transition.signal = StopSignal::kStopProcess;
    if (!is_shared) entry.phase = kForeign;
  } else if (entry.phase == kUnproven && std::ranges::all_of(entry.holders, &StopHolder::is_lease)) {
    entry.phase = kSignaled;  // The user has declared it the stop of tgfs.
  }
}

void adopt_holders(StopEntry& entry, const StopEvent& event) {
  for (const StopHolder& holder : std::exchange(entry.holders, {})) {
    if (holder.session != event.previous_session || holder.server == event.caller.server) {
      add_holder(entry, holder);
    } else if (!holder.is_lease()) {
      // Between two node servers, only the session changes.
      add_holder(entry,
                 {event.caller.session, event.caller.server != 0 ? event.caller.server : holder.server});
    }
  }
}

}  // namespace

TimePoint StopEntry::get_next_expiry(uint64_t server) const {
  TimePoint expiry = kNever;
  for (const StopHolder& holder : holders) {
    if (holder.server == server) expiry = std::min(expiry, holder.expiry);
  }
  return expiry;
}

StopTransition compute_stop_transition(StopEntry entry, const StopObservation& observation,
                                       const StopEvent& event, TimePoint now) {
  if (event.kind == Kind::kResume) return {.signal = StopSignal::kContinue};
  const bool was_confirmed = entry.is_confirmed();
  const bool joins_own_lease = event.kind == Kind::kHit && add_hit(entry, observation, event);
  if (!entry.holders.empty()) apply_observation(entry, observation, event.kind);
  const StopHolder caller = restart_lease(entry, observation, event, now);
  const bool was_held = !entry.holders.empty();
  StopTransition transition{
      .entry = std::move(entry), .caller_expiry = caller.expiry, .joins_own_lease = joins_own_lease};
  std::vector<StopHolder>& holders = transition.entry.holders;
  if (event.kind == Kind::kHold && event.caller.is_lease() && transition.entry.phase == kUnproven &&
      is_running(observation)) {
    transition.status = make_error(
        EBUSY,
        "the process runs under a tracer during an earlier stop, which the end of a lease could end; "
        "`resume` it first");
  } else if (event.kind == Kind::kHold && caller.expiry > now) {
    transition.signal = hold_process(transition.entry, observation, caller);
  }
  std::erase_if(holders, [&](const StopHolder& holder) { return holder.expiry <= now; });

  if (event.kind == Kind::kRenew || event.kind == Kind::kRelease) {
    transition.status = find_lease(holders, event.caller, event.open_owners).map([&](auto lease) {
      StopHolder renewed = *lease;
      renewed.expiry = std::max(renewed.expiry, event.caller.expiry);
      holders.erase(lease);
      if (event.kind == Kind::kRenew) holders.insert(std::ranges::upper_bound(holders, renewed), renewed);
    });
  }
  if (event.kind == Kind::kPoll && !holders.empty())
    transition.signal = confirm_stop(transition.entry, observation);
  // With the marker, no tracer can make the stop seem to have ended.
  if (event.kind == Kind::kHit && !holders.empty())
    transition.signal = confirm_stop(transition.entry, {.state = StopState::kStopping});
  if (event.kind == Kind::kEndSession) end_session(transition, observation, event);
  if (event.kind == Kind::kAdopt) adopt_holders(transition.entry, event);

  if (transition.entry.is_confirmed() && (!was_confirmed || event.kind == Kind::kHold))
    transition.entry.confirmation_time = now;
  if (!holders.empty()) return transition;
  if (was_held && transition.entry.phase != kForeign &&
      (!observation.has_foreign_stop || transition.entry.phase == kJoined))
    transition.signal = StopSignal::kContinue;
  transition.entry = {};
  return transition;
}

}  // namespace tgfs::process
