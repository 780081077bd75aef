// The decision table: the state of a thread from its facts, and of a rank from the threads that its main
// thread may wait for.
#pragma once

#include <set>

#include "base/evidence/calls.h"
#include "base/evidence/evidence.h"

namespace tgfs::diagnosis {

// Of the threads that a rank may wait for, the one with the lowest state decides.
enum class State : uint8_t {
  kAdvances,
  // Neither progress nor its absence is proven.
  kNeedsSamples,
  kAwaitsTimer,
  kChanges,
  kAwaitsDevice,
  // No progress, and no wait for another rank.
  kDeadlocked,
  kStopped,
  kBlocked,  // In I/O, or on a lock from outside the job.
  kLoops,
  // No progress until another rank acts.
  kAwaitsRankLock,
  kCommunicates,
  // No progress, and what would end the wait is unknown.
  kPolls,
  kAwaitsOwnThreads  // Or children.
};

struct Finding {
  State state = State::kChanges;
  std::vector<const evidence::Thread*> chain;  // From the main thread to the thread that has the state.
  std::optional<evidence::Call> call;          // That thread's call.
  bool is_permanent = false;                   // The main thread waits for a cycle of locks.
  bool has_unobserved_work = false;            // Only that keeps the rank from a state without progress.
  // Further threads that the rank may be waiting for, if the object of its wait has no owner.
  std::vector<const evidence::Thread*> unusual_threads;

  const evidence::Thread& get_last_thread() const { return *chain.back(); }
  bool awaits_ranks() const { return state == State::kAwaitsRankLock || state == State::kCommunicates; }
};

// What the other ranks tell about a rank's threads.
class JobContext {
 public:
  explicit JobContext(bool has_unanswered_ranks = false) : has_unanswered_ranks_(has_unanswered_ranks) {}

  void add_rank(const evidence::Evidence& evidence);

  bool has_unanswered_ranks() const { return has_unanswered_ranks_; }
  // Whether the job communicates through a library. Its own sockets to other hosts are then I/O.
  bool has_library_calls() const { return has_library_calls_; }
  // Whether a rank waits for the lock of a window. Its retries are traffic for every rank that has the
  // window.
  bool has_lock_retries() const { return has_lock_retries_; }
  // Whether a rank moves data while it stays in one call of a key-value store. It may only repeat a request,
  // which is also traffic for the rank that serves the store.
  bool has_store_retries() const { return has_store_retries_; }
  // Whether a command that any rank has left in the background may end the wait or loop of a rank.
  bool may_await_orphan() const { return may_await_orphan_; }
  // The same for a command without a channel to its rank.
  bool may_await_unconnected_command() const { return may_await_unconnected_command_; }
  bool may_await_command(const evidence::Thread& orphan) const {
    return orphan.is_unconnected ? may_await_unconnected_command_ : may_await_orphan_;
  }
  // Whether ranks that wait for other ranks have such a thread too, such as a heartbeat or an idle worker.
  bool is_background_thread(const evidence::Thread& thread) const;

 private:
  // The end of the wait or loop of `thread` may let its rank go on.
  void add_waiter(const evidence::Thread& thread);

  bool has_unanswered_ranks_;
  bool has_library_calls_ = false;
  bool has_lock_retries_ = false;
  bool has_store_retries_ = false;
  bool may_await_orphan_ = false;
  bool may_await_unconnected_command_ = false;
  std::set<std::string> background_threads_;
};

// The result points into `evidence`.
Finding find_rank_state(const evidence::Evidence& evidence, const JobContext& context);

}  // namespace tgfs::diagnosis
