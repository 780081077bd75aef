// Calls that worker threads advance in turn, a step at a time. One thread thus waits for many processes at
// once, and a step that blocks holds up only its own call as soon as another thread joins.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <list>
#include <mutex>

#include "base/common/polling_round.h"
#include "provider/entry/file_query.h"

namespace tgfs {

struct CallSteps {
  std::function<StepResult()> run_step;
  StepHints hints;
};

// Thread-safe.
class CallPass {
 public:
  struct Call {
    uint64_t key = 0;
    CallSteps steps;
    Result<Bytes> result;
  };

  explicit CallPass(std::list<Call> calls) : waiting_calls_(std::move(calls)) {}

  // Returns how many more threads must call `run_worker`: some at first, and later as many again if all are
  // inside a step while calls wait.
  size_t add_workers();
  // Returns when no call is waiting.
  void run_worker(const StepSystemCalls& system_calls);
  std::list<Call> take_finished_calls();
  bool has_workers();

 private:
  using CallPredicate = absl::FunctionRef<bool(const Call&)>;

  // Gives the first `count` waiting calls that satisfy `is_selected` a step each, and returns when one of
  // them needs the next.
  NextStep run_round(size_t count, CallPredicate is_selected);

  std::mutex mutex_;
  std::list<Call> waiting_calls_;
  std::list<Call> finished_calls_;
  size_t worker_count_ = 0;
  size_t running_step_count_ = 0;
};

}  // namespace tgfs
