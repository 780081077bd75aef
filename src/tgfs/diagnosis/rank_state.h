// The state of one rank: what the thread at the end of its main thread's chain of waits does.
#pragma once

#include <set>

#include "base/evidence/calls.h"
#include "base/evidence/evidence.h"

namespace tgfs::diagnosis {

// In the order in which they explain a wait for an unknown thread or child.
enum class State : uint8_t {
  kDeadlocked,
  kStopped,
  kAdvances,
  kBlocked,  // In I/O.
  kLoops,
  kChanges,  // It may advance, or only count its retries.
  kAwaitsTimer,
  kAwaitsRankLock,
  kCommunicates,
  kPolls,
  kAwaitsOwnThreads  // Or children. None of them can end the wait.
};

struct Finding {
  State state = State::kChanges;
  std::vector<const evidence::Thread*> chain;  // From the main thread to the thread that has the state.
  std::optional<evidence::Call> call;          // That thread's call.
  // Further threads that the rank may be waiting for, if the object of its wait has no owner.
  std::vector<const evidence::Thread*> unusual_threads;

  const evidence::Thread& get_last_thread() const { return *chain.back(); }
};

// What the other ranks tell about a rank's threads.
class JobContext {
 public:
  void add_rank(const evidence::Evidence& evidence);

  // Whether the job communicates through a library. Its own sockets to other hosts are then I/O.
  bool has_library_calls() const { return has_library_calls_; }
  // Whether ranks that wait for other ranks have such a thread too, such as a heartbeat or an idle worker.
  bool is_background_thread(const evidence::Thread& thread) const;

 private:
  bool has_library_calls_ = false;
  std::set<std::string> background_threads_;
};

// The result points into `evidence`.
Finding find_rank_state(const evidence::Evidence& evidence, const JobContext& context);

}  // namespace tgfs::diagnosis
