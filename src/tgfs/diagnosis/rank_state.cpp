#include "tgfs/diagnosis/rank_state.h"

#include <algorithm>

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::Evidence;
using evidence::Peer;
using evidence::Thread;
using evidence::Volume;
using evidence::Wait;
using evidence::WaitKind;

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

// For a thread without progress.
State classify_wait(const Thread& thread, const std::optional<evidence::Call>& call,
                    const JobContext& context) {
  const Wait& wait = thread.wait;
  switch (wait.kind) {
    case WaitKind::kNone:
      return call ? State::kCommunicates : State::kLoops;
    case WaitKind::kStopped:
      return State::kStopped;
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

State classify_thread(const Thread& thread, const std::optional<evidence::Call>& call, Volume traffic,
                      const JobContext& context) {
  const bool is_retry = context.has_lock_retries() || (context.has_store_retries() && call);
  // The traffic is that of the whole process. A library's threads may cause it for a call or a condition.
  // Beside a wait for a device, it may be that of the job's store or of NCCL's monitors.
  const bool causes_traffic =
      !thread.child_index && thread.wait.kind != WaitKind::kStopped && !(call && call->awaits_device) &&
      (call || thread.activity > Activity::kIdle || thread.wait.kind == WaitKind::kCondition);
  const bool has_own_progress =
      thread.activity == Activity::kAdvances ||
      (thread.moved_data == Volume::kBulk && !(context.has_store_retries() && call));
  if ((has_own_progress && !is_framework_loop(thread)) ||
      (traffic == Volume::kBulk && causes_traffic && !is_retry))
    return State::kAdvances;
  return thread.activity == Activity::kUnknown ? State::kNeedsSamples : classify_wait(thread, call, context);
}

// Follows the owners of mutexes, of the GIL and of joined threads, as long as the waiter makes no progress.
Finding follow_owners(const Evidence& evidence, const Thread& first_thread, Volume traffic,
                      const JobContext& context) {
  Finding finding{.chain = {&first_thread}};
  while (true) {
    const Thread& thread = finding.get_last_thread();
    finding.call = find_call(thread);
    finding.state = classify_thread(thread, finding.call, traffic, context);
    if (finding.state == State::kPolls) {
      finding.call = context.find_poll(thread);
      if (finding.call) finding.state = State::kCommunicates;
    }
    const Thread* owner = finding.state >= State::kDeadlocked ? find_owner(evidence, thread) : nullptr;
    if (owner == nullptr) return finding;
    if (std::ranges::count(finding.chain, owner) > 0) {
      finding.state = State::kDeadlocked;
      return finding;
    }
    finding.chain.push_back(owner);
  }
}

// Starts from the main thread. If that only runs the event loop of a framework, it starts from the first
// thread of the program.
Finding follow_main_thread(const Evidence& evidence, const JobContext& context) {
  const auto first_thread = std::ranges::find_if(evidence.threads, [](const Thread& thread) {
    return !thread.child_index && !thread.is_library_thread && !is_framework_loop(thread);
  });
  const Thread& main_thread = evidence.threads.front();
  const bool is_delegated = first_thread != evidence.threads.end() && !find_call(main_thread);
  return follow_owners(evidence, is_delegated ? *first_thread : main_thread, evidence.traffic, context);
}

// Whether `other`, the finding of another thread or child, does the work of a rank whose main thread has the
// finding `own`, or is a likely cause of its wait.
bool is_relevant(const Finding& own, const Finding& other, const JobContext& context) {
  const Thread& thread = other.get_last_thread();
  // A framework's event loop sends its metrics in bursts, also in the ranks that wait for other ranks.
  const bool sends_metrics = thread.is_library_thread && !thread.child_index && !other.call &&
                             thread.wait.kind == WaitKind::kSocket &&
                             thread.wait.system_call.starts_with("epoll") &&
                             context.is_background_thread(thread);
  if ((thread.is_busy || (thread.moved_data == Volume::kBulk && !sends_metrics)) &&
      other.state < State::kDeadlocked)
    return true;
  // Any other thread may be a heartbeat, an event loop or a monitor, unless the rank waits for it.
  if (own.awaits_ranks() || own.state == State::kBlocked || thread.is_orphan ||
      other.state == State::kNeedsSamples)
    return false;
  if (other.state == State::kDeadlocked || other.state == State::kStopped) return true;
  const bool is_library_worker = thread.is_library_thread && (thread.index != 0 || !thread.child_index);
  const bool awaits_child = own.get_last_thread().wait.peer.kind == Peer::Kind::kChild;
  if (context.is_background_thread(thread) || (is_library_worker && awaits_child)) return false;
  // The event loop of a library serves its rank's wait, and is not its cause.
  if (is_library_worker && thread.wait.timeout_ms && thread.wait.system_call.starts_with("epoll"))
    return false;
  if (other.state == State::kAdvances) return !is_library_worker && own.state >= State::kPolls;
  return other.state < State::kPolls ||
         (!is_library_worker && (thread.child_index || thread.activity == Activity::kIdle));
}

Finding find_cause(const Evidence& evidence, const JobContext& context) {
  Finding own = follow_main_thread(evidence, context);
  if (own.state == State::kStopped) return own;
  if (evidence.unlisted_work == Volume::kBulk) own.state = State::kAdvances;
  if (own.state == State::kAdvances) return own;

  std::optional<Finding> cause;
  for (const Thread& thread : evidence.threads) {
    if (std::ranges::count(own.chain, &thread) > 0 || thread.has_unknown_owner || is_framework_loop(thread))
      continue;
    Finding other = follow_owners(evidence, thread, Volume::kNone, context);
    if (!is_relevant(own, other, context)) continue;
    // Of threads in one state, the deepest is the one that the others wait for, as in a team of OpenMP
    // threads.
    const bool is_deeper =
        cause && other.get_last_thread().frames.size() > cause->get_last_thread().frames.size();
    if (cause && (other.state > cause->state || (other.state == cause->state && !is_deeper))) continue;
    cause = std::move(other);
  }
  if (!cause || cause->state > own.state ||
      (cause->state == State::kDeadlocked && own.state == State::kDeadlocked))
    return own;
  std::erase_if(cause->chain,
                [&](const Thread* thread) { return std::ranges::count(own.chain, thread) > 0; });
  cause->chain.insert(cause->chain.begin(), own.chain.begin(), own.chain.end());
  return *cause;
}

}  // namespace

std::optional<evidence::Call> find_call(const Thread& thread) {
  auto call = evidence::find_waiting_call(thread.frames, thread.program_frame_count);
  if (call && call->is_one_sided &&
      (thread.activity == Activity::kRepeats || thread.activity == Activity::kChanges))
    call->kind = CallKind::kPoll;
  return call;
}

bool is_framework_loop(const Thread& thread) {
  return thread.index == 0 && !thread.child_index && !thread.is_busy && !thread.library_location.empty() &&
         thread.wait.timeout_ms && thread.wait.system_call.starts_with("epoll");
}

const Thread* find_owner(const Evidence& evidence, const Thread& waiter) {
  if (waiter.wait.peer.kind != Peer::Kind::kThread) return nullptr;
  const auto owner = std::ranges::find_if(evidence.threads, [&](const Thread& thread) {
    return thread.child_index == waiter.child_index && thread.index == waiter.wait.peer.number;
  });
  return owner == evidence.threads.end() ? nullptr : &*owner;
}

void JobContext::add_rank(const Evidence& evidence) {
  const Finding finding = follow_main_thread(evidence, JobContext());
  if (finding.call && finding.get_last_thread().activity != Activity::kAdvances) {
    const std::string& name = finding.call->name;
    has_lock_retries_ |= name.starts_with("MPI_Win_lock") || name.ends_with("_set_lock") ||
                         (name.starts_with("MPI_Win_unlock") && finding.call->kind == CallKind::kPoll);
    has_store_retries_ |= evidence.traffic >= Volume::kLittle && name.find("Store::") != std::string::npos;
  }
  if (finding.state != State::kCommunicates) return;
  if (finding.call && finding.call->kind == CallKind::kPoll)
    polls_.emplace(evidence::get_function_name(finding.get_last_thread().location), *finding.call);
  has_library_calls_ |= finding.call.has_value();
  for (const Thread& thread : evidence.threads) {
    if (std::ranges::count(finding.chain, &thread) == 0) background_threads_.insert(make_thread_key(thread));
  }
}

std::optional<evidence::Call> JobContext::find_poll(const Thread& thread) const {
  // All loops of a small program can be in `main`.
  const std::string_view function = evidence::get_function_name(thread.location);
  const auto poll = polls_.find(function);
  return poll == polls_.end() || function == "main" ? std::nullopt : std::optional(poll->second);
}

bool JobContext::is_background_thread(const Thread& thread) const {
  return background_threads_.contains(make_thread_key(thread));
}

Finding find_rank_state(const Evidence& evidence, const JobContext& context) {
  Finding finding = find_cause(evidence, context);
  if (finding.state == State::kCommunicates || finding.state == State::kStopped) return finding;
  // If no thread is unusual, the rank may be waiting for one that every rank has.
  const bool has_only_own_wait = finding.state == State::kAwaitsOwnThreads && finding.chain.size() == 1;
  for (const Thread& thread : evidence.threads) {
    if (finding.unusual_threads.size() < kMaxUnusualThreadCount && !thread.location.empty() &&
        !thread.is_orphan && std::ranges::count(finding.chain, &thread) == 0 &&
        (has_only_own_wait || !context.is_background_thread(thread))) {
      finding.unusual_threads.push_back(&thread);
    }
  }
  return finding;
}

}  // namespace tgfs::diagnosis
