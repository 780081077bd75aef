#include "tgfs/diagnosis/closure.h"

#include <algorithm>

#include "tgfs/diagnosis/rank_state.h"

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::Evidence;
using evidence::Peer;
using evidence::Thread;
using evidence::Volume;
using evidence::WaitKind;

// Indexed by HiddenWaker.
constexpr auto kHiddenWakerTexts = std::to_array<std::string_view>(
    {"", "a signal", "processes that share its memory", "a POSIX timer",
     "threads of libraries, or threads that started or exited", "another library that runs within the call",
     "the expiry of its lease", "the work of the device"});

// Returns what may end the call, apart from the threads of the job's ranks.
std::string_view find_unknown_waker(const evidence::Call& call) {
  if (call.awaits_device) return kHiddenWakerTexts.back();
  if (call.kind == CallKind::kPoll) return "whether the loop gives up its tests";
  const std::string& name = call.name;
  if (name.starts_with("MPI_File")) return "the file system";
  // The calls of PyTorch, Gloo and NCCL have a timeout, and an internal function does not tell its operation.
  const bool is_blocking = name.starts_with("MPI_") || name.starts_with("_gfortran_caf_") ||
                           name.starts_with("shmem_") || name.starts_with("pshmem_");
  if (!is_blocking || call.kind == CallKind::kInternal) return "the timeout of the call";
  const bool is_connecting = name.starts_with("MPI_Init") || name.starts_with("MPI_Comm_spawn") ||
                             name == "MPI_Comm_accept" || name == "MPI_Comm_connect" ||
                             name == "MPI_Comm_join" || name == "MPI_Comm_disconnect";
  return is_connecting ? "the launcher, or the processes of another job" : "";
}

// Returns what may end the wait, apart from the threads of the job's ranks.
std::string_view find_unknown_waker(const evidence::Wait& wait) {
  switch (wait.kind) {
    case WaitKind::kNone:
      return "what ends the loop";
    case WaitKind::kSignal:
      // Unlike `sigwait`, `pause` and `sigsuspend` return only after a handler.
      return wait.system_call == "rt_sigtimedwait" ? "a signal" : "";
    case WaitKind::kMutex:
    case WaitKind::kFileLock:
      return wait.peer.is_rank() || wait.peer.kind == Peer::Kind::kThread ||
                     wait.peer.kind == Peer::Kind::kExitedThread
                 ? ""
                 : "the holder of the lock";
    case WaitKind::kJoin:
    case WaitKind::kGil:
    case WaitKind::kCondition:
      return "";
    case WaitKind::kChild:
      return "what ends the child";
    case WaitKind::kPipe:
      return "the processes that can open the other end of the pipe";
    case WaitKind::kSocket:
    case WaitKind::kConnection:
      return "the peer, the timeout and the traffic of the socket";
    case WaitKind::kTerminal:
      return "the user of the terminal";
    case WaitKind::kFile:
      return "the file system, or the process at the other end of the file";
    default:
      return "what ends the system call";
  }
}

// Returns an empty text if the thread stayed in one wait without a timeout, which only the job can end.
std::string_view find_unknown_waker(const Thread& thread) {
  if (thread.wait.kind == WaitKind::kStopped) {
    if (thread.activity != Activity::kIdle || thread.wait.object == "a debugger")
      return "the program that stops and resumes it";
    // A timer can send SIGCONT.
    if (thread.hidden_waker != evidence::HiddenWaker::kTimer &&
        thread.hidden_waker != evidence::HiddenWaker::kLease)
      return "";
    return kHiddenWakerTexts[static_cast<size_t>(thread.hidden_waker)];
  }
  if (thread.wait.timeout_ms)
    return thread.has_pending_timer ? "the expiry of a timeout" : "what ends the loop";
  const auto call = thread.wait.kind == WaitKind::kNone ? find_call(thread) : std::nullopt;
  const std::string_view waker = call ? find_unknown_waker(*call) : find_unknown_waker(thread.wait);
  if (!waker.empty()) return waker;
  if (thread.activity != Activity::kIdle || thread.moved_data != Volume::kNone) return "what wakes it";
  return kHiddenWakerTexts[static_cast<size_t>(thread.hidden_waker)];
}

bool awaits_lock_of_rank(const EvidenceClass& rank_class) {
  return std::ranges::any_of(rank_class.evidence.threads,
                             [](const Thread& thread) { return thread.wait.peer.is_rank(); });
}

std::string describe_unknown_waker(const Evidence& evidence, bool may_hold_awaited_lock) {
  bool is_in_call = false;
  for (const Thread& thread : evidence.threads) {
    if (thread.child_index) continue;
    if (const std::string_view waker = find_unknown_waker(thread); !waker.empty())
      return fmt::format("{} ({})", waker, format_thread_name(thread));
    is_in_call |= thread.wait.kind == WaitKind::kNone;
  }
  // No child ends a call of MPI. But it may release a lock, resume its rank, or do the work of one that is
  // idle.
  // A process of an unknown owner does no work of a rank whose own waits are closed.
  const bool has_child = std::ranges::any_of(evidence.threads, [&](const Thread& thread) {
    return thread.child_index &&
           (!thread.has_unknown_owner || evidence.threads.front().wait.kind == WaitKind::kStopped);
  });
  if (has_child && (!is_in_call || may_hold_awaited_lock)) return "the children and background commands";
  return evidence.traffic != Volume::kNone && is_in_call ? "the purpose of the traffic" : "";
}

}  // namespace

bool has_lock_cycle(const Evidence& evidence) {
  std::vector<const Thread*> chain{&evidence.threads.front()};
  while (chain.back()->activity == Activity::kIdle) {
    const Thread* owner = find_owner(evidence, *chain.back());
    // glibc lets any thread unlock a default mutex, so one that is locked twice can serve as a semaphore.
    if (owner == nullptr || owner == chain.back()) return false;
    if (std::ranges::count(chain, owner) > 0) return true;
    chain.push_back(owner);
  }
  return false;
}

// The peers of a call need not be known: the wakers of each wait are taken to be all threads of the job. So
// the largest closed set has either all of them or none.
std::vector<Remark> list_unknown_wakers(std::span<const EvidenceClass> classes) {
  // A rank stands for its children too as the holder of a lock.
  const bool has_lock_waiter = std::ranges::any_of(classes, awaits_lock_of_rank);
  std::vector<Remark> wakers;
  for (const auto& [ranks, evidence] : classes) {
    std::string text = describe_unknown_waker(evidence, has_lock_waiter);
    if (!text.empty()) wakers.push_back({ranks, std::move(text)});
  }
  return wakers;
}

}  // namespace tgfs::diagnosis
