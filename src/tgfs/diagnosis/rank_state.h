// The decision table: the state of a thread from its facts, and of a rank from the threads that its main
// thread may wait for.
#pragma once

#include <map>
#include <set>

#include "base/evidence/calls.h"
#include "base/evidence/evidence.h"

namespace tgfs::diagnosis {

// Of the threads that a rank may wait for, the one with the lowest state decides.
enum class State : uint8_t {
  kAdvances,
  kNeedsSamples,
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
  State state = State::kNeedsSamples;
  std::vector<const evidence::Thread*> chain;  // From the main thread to the thread that has the state.
  std::optional<evidence::Call> call;          // That thread's call.
  // Further threads that the rank may be waiting for, if the object of its wait has no owner.
  std::vector<const evidence::Thread*> unusual_threads;

  const evidence::Thread& get_last_thread() const { return *chain.back(); }
  bool awaits_ranks() const { return state == State::kAwaitsRankLock || state == State::kCommunicates; }
};

// What the other ranks tell about a rank's threads.
class JobContext {
 public:
  void add_rank(const evidence::Evidence& evidence);

  // Whether the job communicates through a library. Its own sockets to other hosts are then I/O.
  bool has_library_calls() const { return has_library_calls_; }
  // Whether a rank waits for the lock of a window, or keeps taking it. Its retries are traffic for every rank
  // that has the window.
  bool has_lock_retries() const { return has_lock_retries_; }
  // Whether a rank moves data while it stays in one call of a key-value store. It may only repeat a request,
  // which is also traffic for the rank that serves the store.
  bool has_store_retries() const { return has_store_retries_; }
  // Whether ranks that wait for other ranks have such a thread too, such as a heartbeat or an idle worker.
  bool is_background_thread(const evidence::Thread& thread) const;
  // Returns the call with which any rank tests for a message in the function of `thread`. Samples rarely show
  // it in a loop that also sleeps.
  std::optional<evidence::Call> find_poll(const evidence::Thread& thread) const;

 private:
  bool has_library_calls_ = false;
  bool has_lock_retries_ = false;
  bool has_store_retries_ = false;
  std::map<std::string, evidence::Call, std::less<>> polls_;  // By the function that calls them.
  std::set<std::string> background_threads_;
};

// A one-sided call that the thread repeats is a poll.
std::optional<evidence::Call> find_call(const evidence::Thread& thread);
// Whether `thread` is a main thread that the program has handed to the event loop of a framework. Heartbeats
// change its variables, and monitors read files in it.
bool is_framework_loop(const evidence::Thread& thread);
// Returns the thread that holds the mutex or the GIL that `waiter` awaits, or that it joins. May return null.
const evidence::Thread* find_owner(const evidence::Evidence& evidence, const evidence::Thread& waiter);

// The result points into `evidence`.
Finding find_rank_state(const evidence::Evidence& evidence, const JobContext& context);

}  // namespace tgfs::diagnosis
