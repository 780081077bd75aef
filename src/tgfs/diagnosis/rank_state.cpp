#include "tgfs/diagnosis/rank_state.h"

#include <algorithm>

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::Evidence;
using evidence::Peer;
using evidence::Thread;
using evidence::Wait;
using evidence::WaitKind;

// A longer timeout is a guard against a hang, not a step of the program.
constexpr uint64_t kMaxSleepMs = 3'600'000;
constexpr uint64_t kMaxTimedWaitMs = 60'000;
constexpr size_t kMaxUnusualThreadCount = 4;

bool is_in_process_tree(const Peer& peer) {
  return peer.kind == Peer::Kind::kSelf || peer.kind == Peer::Kind::kChild ||
         peer.kind == Peer::Kind::kParent;
}

std::string make_thread_key(const Thread& thread) {
  // A thread that runs is sampled at any line.
  if (thread.activity != Activity::kIdle)
    return fmt::format("{} {}", thread.child_index.has_value(), evidence::get_function_name(thread.location));
  return fmt::format("{} {} {}", thread.child_index.has_value(), static_cast<int>(thread.wait.kind),
                     fmt::join(thread.frames, "\n"));
}

State classify_wait(const Thread& thread, const JobContext& context) {
  const Wait& wait = thread.wait;
  const auto has_pending_timer = [&](uint64_t max_ms) {
    return thread.activity == Activity::kIdle && wait.timeout_ms && *wait.timeout_ms <= max_ms;
  };
  switch (wait.kind) {
    case WaitKind::kNone:
      return State::kLoops;
    case WaitKind::kSleep:
      if (thread.activity == Activity::kRepeats) return State::kPolls;
      return !wait.timeout_ms || has_pending_timer(kMaxSleepMs) ? State::kAwaitsTimer
                                                                : State::kAwaitsOwnThreads;
    case WaitKind::kMutex:
    case WaitKind::kFileLock:
      if (wait.peer.kind == Peer::Kind::kExitedThread) return State::kDeadlocked;
      if (wait.peer.is_rank()) return State::kAwaitsRankLock;
      return wait.peer.kind == Peer::Kind::kChild ? State::kAwaitsOwnThreads : State::kBlocked;
    case WaitKind::kSocket:
      if (wait.peer.kind == Peer::Kind::kOtherHost && !context.has_library_calls())
        return State::kCommunicates;
      [[fallthrough]];
    case WaitKind::kPipe:
      if (wait.peer.is_rank()) return State::kCommunicates;
      if (!is_in_process_tree(wait.peer)) return State::kBlocked;
      // An event loop waits for its own pipe until its next timer.
      return wait.peer.kind == Peer::Kind::kSelf && has_pending_timer(kMaxTimedWaitMs)
                 ? State::kAwaitsTimer
                 : State::kAwaitsOwnThreads;
    case WaitKind::kTerminal:
    case WaitKind::kFile:
    case WaitKind::kOther:
      return State::kBlocked;
    default:
      return has_pending_timer(kMaxTimedWaitMs) ? State::kAwaitsTimer : State::kAwaitsOwnThreads;
  }
}

State classify_thread(const Thread& thread, const std::optional<evidence::Call>& call,
                      const JobContext& context) {
  if (thread.activity == Activity::kAdvances) return State::kAdvances;
  if (thread.activity == Activity::kUnknown || thread.activity == Activity::kChanges) return State::kChanges;
  if (thread.wait.kind == WaitKind::kStopped) return State::kStopped;
  if (!call) return classify_wait(thread, context);
  if (call->kind == CallKind::kDevice) return State::kAwaitsTimer;
  // A communication library does no I/O on files while it waits for another rank.
  return thread.wait.kind == WaitKind::kFile ? State::kBlocked : State::kCommunicates;
}

const Thread* find_owner(const Evidence& evidence, const Thread& waiter) {
  if (waiter.wait.peer.kind != Peer::Kind::kThread) return nullptr;
  const auto owner = std::ranges::find_if(evidence.threads, [&](const Thread& thread) {
    return thread.child_index == waiter.child_index && thread.index == waiter.wait.peer.number;
  });
  return owner == evidence.threads.end() ? nullptr : &*owner;
}

// Follows the owners of mutexes, of the GIL and of joined threads, as long as the waiter is stuck.
Finding follow_owners(const Evidence& evidence, const Thread& first_thread, const JobContext& context) {
  Finding finding{.chain = {&first_thread}};
  while (true) {
    const Thread& thread = finding.get_last_thread();
    finding.call = evidence::find_waiting_call(thread.frames);
    finding.state = classify_thread(thread, finding.call, context);
    const bool is_stuck = thread.activity == Activity::kIdle || thread.activity == Activity::kRepeats;
    const Thread* owner = is_stuck ? find_owner(evidence, thread) : nullptr;
    if (owner == nullptr) return finding;
    if (std::ranges::count(finding.chain, owner) > 0) {
      finding.state = State::kDeadlocked;
      return finding;
    }
    finding.chain.push_back(owner);
  }
}

// Returns the state that `other`, the finding of another thread or child, gives a rank whose main thread has
// the finding `own`. Returns nothing if it is irrelevant to the rank's progress.
std::optional<State> derive_state_from_thread(const Finding& own, const Finding& other,
                                              const JobContext& context) {
  const Thread& thread = other.get_last_thread();
  const bool may_wait_for_it = own.state >= State::kPolls || own.state == State::kLoops ||
                               own.state == State::kAwaitsTimer || own.state == State::kChanges;
  if (other.state == State::kDeadlocked)
    return own.state == State::kChanges || own.state == State::kAwaitsTimer ? std::nullopt
                                                                            : std::optional(other.state);
  if (thread.is_busy && (other.state == State::kAdvances || other.state == State::kChanges)) {
    const bool is_dispatcher = own.call && own.call->kind >= CallKind::kPointToPoint;
    return may_wait_for_it || is_dispatcher ? other.state : State::kChanges;
  }
  if (!may_wait_for_it || thread.location.empty()) return std::nullopt;
  if (context.is_background_thread(thread))
    return other.state == State::kAdvances ? std::optional(State::kChanges) : std::nullopt;
  // Only a wait with a timeout can be a wait for the other thread: a sleep ends by itself.
  const bool is_uncertain = own.state == State::kChanges || own.state == State::kAwaitsTimer;
  if (is_uncertain && (own.get_last_thread().is_busy || own.get_last_thread().wait.kind == WaitKind::kSleep))
    return other.state == State::kAdvances ? std::optional(other.state) : std::nullopt;
  // A sleeping thread, such as a monitor, does not keep a loop of the main thread from being the cause.
  if (own.state == State::kLoops && other.state > State::kLoops) return std::nullopt;
  return other.state;
}

}  // namespace

void JobContext::add_rank(const Evidence& evidence) {
  const Finding finding = follow_owners(evidence, evidence.threads.front(), JobContext());
  if (finding.state != State::kCommunicates) return;
  has_library_calls_ |= finding.call.has_value();
  for (const Thread& thread : evidence.threads) {
    const bool is_pending_timer = thread.activity == Activity::kIdle && thread.wait.kind == WaitKind::kSleep;
    if (!is_pending_timer && std::ranges::count(finding.chain, &thread) == 0)
      background_threads_.insert(make_thread_key(thread));
  }
}

bool JobContext::is_background_thread(const Thread& thread) const {
  return background_threads_.contains(make_thread_key(thread));
}

namespace {

Finding find_cause(const Evidence& evidence, const JobContext& context) {
  const Finding own = follow_owners(evidence, evidence.threads.front(), context);
  if (own.state <= State::kAdvances) return own;

  std::optional<Finding> cause;
  for (const Thread& thread : evidence.threads) {
    if (std::ranges::count(own.chain, &thread) > 0) continue;
    Finding other = follow_owners(evidence, thread, context);
    const auto state = derive_state_from_thread(own, other, context);
    if (!state) continue;
    // Of threads in one state, the deepest is the one that the others wait for, as in a team of OpenMP
    // threads.
    const bool is_deeper =
        cause && other.get_last_thread().frames.size() > cause->get_last_thread().frames.size();
    if (cause && (*state > cause->state || (*state == cause->state && !is_deeper))) continue;
    other.state = *state;
    cause = std::move(other);
  }
  if (!cause || (cause->state > own.state && cause->state != State::kChanges)) return own;
  std::erase_if(cause->chain,
                [&](const Thread* thread) { return std::ranges::count(own.chain, thread) > 0; });
  cause->chain.insert(cause->chain.begin(), own.chain.begin(), own.chain.end());
  return *cause;
}

}  // namespace

Finding find_rank_state(const Evidence& evidence, const JobContext& context) {
  Finding finding = find_cause(evidence, context);
  if (finding.state == State::kCommunicates || finding.state == State::kStopped) return finding;
  // If no thread is unusual, the rank may be waiting for one that every rank has.
  const bool has_only_own_wait = finding.state == State::kAwaitsOwnThreads && finding.chain.size() == 1;
  for (const Thread& thread : evidence.threads) {
    if (finding.unusual_threads.size() < kMaxUnusualThreadCount && !thread.location.empty() &&
        std::ranges::count(finding.chain, &thread) == 0 &&
        (has_only_own_wait || !context.is_background_thread(thread))) {
      finding.unusual_threads.push_back(&thread);
    }
  }
  return finding;
}

}  // namespace tgfs::diagnosis
