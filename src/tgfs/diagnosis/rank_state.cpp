#include "tgfs/diagnosis/rank_state.h"

#include <algorithm>

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::Evidence;
using evidence::MemoryChange;
using evidence::Peer;
using evidence::Thread;
using evidence::Volume;
using evidence::Wait;
using evidence::WaitKind;

// A longer timeout is a guard against a hang, not a step of the program.
constexpr uint64_t kMaxTimerMs = 3'600'000;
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

std::optional<evidence::Call> find_call(const Thread& thread) {
  return evidence::find_waiting_call(thread.frames, thread.program_frame_count);
}

// Whether only a rank or its descendants can end the thread's wait.
bool awaits_only_job(const Thread& thread) {
  const Wait& wait = thread.wait;
  switch (wait.kind) {
    case WaitKind::kNone:
      return find_call(thread).has_value();
    case WaitKind::kStopped:
    case WaitKind::kJoin:
    case WaitKind::kGil:
    case WaitKind::kChild:
      return true;
    case WaitKind::kCondition:
      return thread.activity == Activity::kIdle && !thread.may_await_shared_memory;
    default:
      return !thread.has_outside_peer && wait.peer.kind != Peer::Kind::kUnknown &&
             wait.peer.kind != Peer::Kind::kOtherProcess && wait.peer.kind != Peer::Kind::kOtherHost &&
             wait.peer.kind != Peer::Kind::kSelf;
  }
}

// Whether a command that shares no descriptor with the thread can end its wait or loop, as through a path.
bool may_await_any_command(const Thread& thread) {
  const Wait& wait = thread.wait;
  if (thread.is_library_thread && thread.index != 0 && wait.kind != WaitKind::kSocket) return false;
  // A worker shares its semaphores with its parent.
  if (thread.child_index && wait.kind == WaitKind::kCondition && thread.activity == Activity::kIdle)
    return false;
  if (thread.has_outside_peer || thread.may_await_shared_memory) return true;
  if (wait.kind == WaitKind::kNone) return thread.makes_system_calls || !thread.is_busy;
  if (thread.activity != Activity::kIdle) return true;
  // A command that holds this anonymous pipe is connected. An event loop awaits its own socket pair.
  if (wait.peer.kind == Peer::Kind::kSelf && wait.object.empty() &&
      (wait.kind == WaitKind::kPipe || wait.system_call.starts_with("epoll")))
    return false;
  // The `open` may be of a FIFO.
  if (wait.kind == WaitKind::kFile)
    return wait.system_call.starts_with("open") || wait.system_call == "creat";
  return wait.peer.kind != Peer::Kind::kOtherHost;
}

// For a thread that is proven to make no progress.
State classify_wait(const Thread& thread, const std::optional<evidence::Call>& call,
                    const JobContext& context) {
  const Wait& wait = thread.wait;
  switch (wait.kind) {
    case WaitKind::kNone:
      if (!call) return State::kLoops;
      return call->kind == CallKind::kDevice ? State::kAwaitsDevice : State::kCommunicates;
    case WaitKind::kSleep:
      return thread.activity == Activity::kIdle ? State::kAwaitsOwnThreads : State::kPolls;
    case WaitKind::kMutex:
    case WaitKind::kFileLock:
      if (wait.peer.kind == Peer::Kind::kExitedThread) return State::kDeadlocked;
      if (wait.peer.is_rank()) return State::kAwaitsRankLock;
      return is_in_process_tree(wait.peer) || (wait.kind == WaitKind::kMutex && wait.peer == Peer())
                 ? State::kAwaitsOwnThreads
                 : State::kBlocked;
    case WaitKind::kSocket:
      if (wait.peer.kind == Peer::Kind::kOtherHost && !context.has_library_calls())
        return State::kCommunicates;
      [[fallthrough]];
    case WaitKind::kPipe:
      if (wait.peer.is_rank()) return State::kCommunicates;
      return is_in_process_tree(wait.peer) ? State::kAwaitsOwnThreads : State::kBlocked;
    case WaitKind::kTerminal:
    case WaitKind::kFile:
    case WaitKind::kOther:
      return State::kBlocked;
    default:
      return State::kAwaitsOwnThreads;
  }
}

// The table of docs/diagnosis.md. The first row that applies gives the state.
State classify_thread(const Thread& thread, const std::optional<evidence::Call>& call, Volume traffic,
                      const JobContext& context) {
  const Activity activity = thread.activity;
  const MemoryChange memory = thread.memory_change;
  const bool is_idle = activity == Activity::kIdle;
  // A loop that only tests requests is a wait. If it counts or times its attempts, the job's suspect decides.
  const bool is_polling =
      call && call->kind == CallKind::kPoll && (!thread.is_busy || activity != Activity::kAdvances);
  const bool recurs = is_polling ? memory >= MemoryChange::kNone && memory <= MemoryChange::kIntegers
                                 : activity == Activity::kRepeats && memory == MemoryChange::kNone;
  if (context.has_lock_retries()) traffic = std::min(traffic, Volume::kLittle);
  Volume data = std::max(thread.moved_data, call || activity >= Activity::kChanges ? traffic : Volume::kNone);
  if (context.has_store_retries() && call) data = std::min(data, Volume::kLittle);
  const std::initializer_list<std::pair<bool, State>> rows = {
      {is_idle && thread.wait.kind == WaitKind::kStopped, State::kStopped},
      {data == Volume::kBulk, State::kAdvances},
      {activity == Activity::kAdvances,
       is_polling && data < Volume::kLittle ? State::kChanges : State::kAdvances},
      {activity == Activity::kUnknown, State::kNeedsSamples},
      {data != Volume::kNone || (traffic == Volume::kBulk && thread.wait.kind == WaitKind::kCondition),
       State::kChanges},
      {thread.has_pending_timer && thread.wait.timeout_ms <= kMaxTimerMs, State::kAwaitsTimer},
      {memory == MemoryChange::kPending, State::kNeedsSamples},
      {thread.may_have_deadline && !is_polling, State::kChanges},
      {is_idle ? memory > MemoryChange::kNone : !recurs, State::kChanges}};
  const auto* row = std::ranges::find(rows, true, &std::pair<bool, State>::first);
  return row != rows.end() ? row->second : classify_wait(thread, call, context);
}

const Thread* find_owner(const Evidence& evidence, const Thread& waiter) {
  if (waiter.wait.peer.kind != Peer::Kind::kThread) return nullptr;
  const auto owner = std::ranges::find_if(evidence.threads, [&](const Thread& thread) {
    return thread.child_index == waiter.child_index && thread.index == waiter.wait.peer.number;
  });
  return owner == evidence.threads.end() ? nullptr : &*owner;
}

// Whether another process can wake this thread of the program.
bool awaits_other_process(const Thread& thread) {
  if (thread.child_index || thread.is_library_thread) return false;
  if (thread.wait.kind == WaitKind::kCondition) return thread.may_await_shared_memory;
  if (thread.wait.kind == WaitKind::kMutex) return thread.wait.peer.kind >= Peer::Kind::kOtherHost;
  return thread.wait.kind != WaitKind::kJoin && thread.wait.kind != WaitKind::kGil;
}

// Whether a thread outside `chain` may still unlock a mutex.
bool has_active_thread(const Evidence& evidence, std::span<const Thread* const> chain,
                       const JobContext& context) {
  return evidence.has_unobserved_work || std::ranges::any_of(evidence.threads, [&](const Thread& thread) {
           return !thread.is_orphan && std::ranges::count(chain, &thread) == 0 &&
                  (awaits_other_process(thread) ||
                   classify_thread(thread, find_call(thread), evidence.traffic, context) <
                       State::kDeadlocked);
         });
}

// Follows the owners of mutexes, of the GIL and of joined threads, as long as the waiter is stuck.
Finding follow_owners(const Evidence& evidence, const Thread& first_thread, const JobContext& context) {
  Finding finding{.chain = {&first_thread}};
  while (true) {
    const Thread& thread = finding.get_last_thread();
    finding.call = find_call(thread);
    finding.state = classify_thread(thread, finding.call, evidence.traffic, context);
    const Thread* owner = finding.state >= State::kDeadlocked ? find_owner(evidence, thread) : nullptr;
    if (owner == nullptr) return finding;
    if (std::ranges::count(finding.chain, owner) > 0) {
      finding.state = State::kDeadlocked;
      // glibc lets any thread unlock a default mutex, so one that is locked twice can serve as a semaphore.
      finding.is_permanent = &first_thread == evidence.threads.data() &&
                             (owner != &thread || !has_active_thread(evidence, finding.chain, context));
      return finding;
    }
    finding.chain.push_back(owner);
  }
}

// Whether `thread` may be doing the rank's work, although the main thread waits for another rank or for I/O.
// `is_in_call` tells whether that wait is a communication call.
bool may_work_independently(const Thread& thread, bool is_in_call, bool is_dispatcher) {
  // At its timer or the limit of its counter, any thread can end the awaited child, or write to or shut down
  // the awaited descriptor.
  const bool awaits_alarm = thread.may_have_deadline && thread.wait.kind == WaitKind::kSignal;
  if ((thread.has_pending_timer || awaits_alarm || thread.has_counter) && !is_in_call) return true;
  // A thread with only frames of the standard library, such as a `threading.Timer`, acts for the program.
  const bool is_delegated_timer = thread.has_pending_timer && thread.location.empty();
  const bool is_package_work = thread.is_awaited_at_exit && !thread.location.empty();
  if (thread.is_library_thread && !thread.child_index && !is_package_work &&
      !((is_dispatcher || is_delegated_timer) &&
        std::ranges::any_of(thread.frames, evidence::is_python_frame)))
    return false;
  return thread.moved_data != Volume::kNone || thread.has_pending_timer || thread.activity != Activity::kIdle;
}

// Whether the thread has stayed in one call of Python's `Popen.wait`, which polls if it has a timeout.
bool only_awaits_exit(const Thread& thread) {
  return thread.activity == Activity::kRepeats && thread.moved_data == Volume::kNone &&
         std::ranges::any_of(thread.frames, [](const std::string& frame) {
           return frame.find("_wait at subprocess.py:") != frame.npos;
         });
}

// Returns the state that `other`, the finding of another thread or child, gives a rank whose main thread has
// the finding `own`. Returns nothing if it is irrelevant to the rank's progress.
std::optional<State> derive_state_from_thread(const Finding& own, const Finding& other,
                                              const JobContext& context) {
  const Thread& thread = other.get_last_thread();
  const Thread& waiter = own.get_last_thread();
  // Such a command only excludes `hung`. So do unanswered ranks, which are the better suspects.
  if (thread.has_uncertain_origin && (other.state >= State::kDeadlocked || context.has_unanswered_ranks()))
    return std::nullopt;
  if (thread.is_unconnected && only_awaits_exit(thread)) return std::nullopt;
  if (thread.is_orphan && (!thread.is_busy || thread.has_uncertain_origin)) {
    // It may only be a monitor, so it never proves progress.
    if (!context.may_await_command(thread)) return std::nullopt;
    if (other.state == State::kAdvances) return State::kChanges;
  }
  const bool awaits_child = waiter.activity == Activity::kIdle && waiter.wait.peer.kind == Peer::Kind::kChild;
  const bool may_wait_for_it = !own.awaits_ranks() && own.state != State::kBlocked;
  const bool is_dispatcher = own.call && own.call->kind != CallKind::kCollective;
  if ((thread.is_busy || thread.moved_data == Volume::kBulk) && other.state < State::kDeadlocked) {
    // The work of a thread that the rank does not wait for excludes a proof, but need not help the job.
    return may_wait_for_it || is_dispatcher || other.state != State::kAdvances ? other.state
                                                                               : State::kChanges;
  }
  if (!may_wait_for_it || (awaits_child && !thread.child_index && thread.is_library_thread)) {
    if (other.state >= State::kDeadlocked ||
        !may_work_independently(thread, own.call.has_value(), is_dispatcher))
      return std::nullopt;
    return other.state == State::kAdvances ? State::kChanges : other.state;
  }
  const bool is_background = context.is_background_thread(thread);
  if (other.state == State::kAdvances && (is_background || (thread.is_library_thread && thread.index != 0)))
    return State::kChanges;
  return is_background && other.state > State::kDeadlocked ? std::nullopt : std::optional(other.state);
}

Finding find_cause(const Evidence& evidence, const JobContext& context) {
  const Finding own = follow_owners(evidence, evidence.threads.front(), context);
  if (own.is_permanent || own.state == State::kAdvances || own.state == State::kStopped) return own;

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
  if (!cause || cause->state > own.state) return own;
  std::erase_if(cause->chain,
                [&](const Thread* thread) { return std::ranges::count(own.chain, thread) > 0; });
  cause->chain.insert(cause->chain.begin(), own.chain.begin(), own.chain.end());
  return *cause;
}

}  // namespace

void JobContext::add_rank(const Evidence& evidence) {
  const Finding finding = follow_owners(evidence, evidence.threads.front(), JobContext());
  has_lock_retries_ |=
      finding.call && finding.get_last_thread().activity != Activity::kAdvances &&
      (finding.call->name.starts_with("MPI_Win_lock") || finding.call->name.ends_with("_set_lock"));
  has_store_retries_ |= finding.call && finding.get_last_thread().activity != Activity::kAdvances &&
                        evidence.traffic >= Volume::kLittle &&
                        finding.call->name.find("Store::") != std::string::npos;
  if (finding.state != State::kCommunicates) {
    for (const Thread& thread : evidence.threads) {
      if (!thread.is_orphan) add_waiter(thread);
    }
    return;
  }
  // A library's call waits for ranks, but the peer of a socket on another host is unknown.
  add_waiter(finding.get_last_thread());
  has_library_calls_ |= finding.call.has_value();
  for (const Thread& thread : evidence.threads) {
    if (thread.is_unconnected || std::ranges::count(finding.chain, &thread) > 0) continue;
    background_threads_.insert(make_thread_key(thread));
    // Such a thread may send the awaited message when its own wait ends.
    if ((thread.wait.kind >= WaitKind::kPipe || thread.may_await_shared_memory) &&
        awaits_other_process(thread))
      add_waiter(thread);
  }
}

void JobContext::add_waiter(const Thread& thread) {
  if (awaits_only_job(thread)) return;
  may_await_orphan_ = true;
  may_await_unconnected_command_ |= may_await_any_command(thread);
}

bool JobContext::is_background_thread(const Thread& thread) const {
  return background_threads_.contains(make_thread_key(thread));
}

Finding find_rank_state(const Evidence& evidence, const JobContext& context) {
  Finding finding = find_cause(evidence, context);
  const bool has_unobserved_work =
      evidence.has_unobserved_work || (evidence.has_unobserved_orphan_work && context.may_await_orphan()) ||
      (evidence.has_unobserved_unconnected_work && context.may_await_unconnected_command() &&
       !context.has_unanswered_ranks());
  if (has_unobserved_work && finding.state >= State::kDeadlocked && finding.state != State::kStopped &&
      !finding.is_permanent) {
    finding.state = State::kChanges;
    finding.has_unobserved_work = true;
  }
  if (finding.state == State::kCommunicates || finding.state == State::kStopped) return finding;
  // If no thread is unusual, the rank may be waiting for one that every rank has.
  const bool has_only_own_wait = finding.state == State::kAwaitsOwnThreads && finding.chain.size() == 1;
  for (const Thread& thread : evidence.threads) {
    if (finding.unusual_threads.size() < kMaxUnusualThreadCount && !thread.location.empty() &&
        (!thread.is_orphan || context.may_await_orphan()) && !thread.has_uncertain_origin &&
        std::ranges::count(finding.chain, &thread) == 0 &&
        (has_only_own_wait || !context.is_background_thread(thread))) {
      finding.unusual_threads.push_back(&thread);
    }
  }
  return finding;
}

}  // namespace tgfs::diagnosis
