#include "protocol/node_server/call_pass.h"

#include "base/common/polling_round.h"

namespace tgfs {
namespace {

// On a saturated host, a thread that outlasts its time slice waits several milliseconds for the next.
constexpr size_t kCallsPerWorker = 32;

}  // namespace

size_t CallPass::add_workers() {
  const std::lock_guard lock(mutex_);
  if (running_step_count_ < worker_count_) return 0;
  const size_t count = worker_count_ == 0 ? (waiting_calls_.size() + kCallsPerWorker - 1) / kCallsPerWorker
                                          : std::min(worker_count_, waiting_calls_.size());
  worker_count_ += count;
  return count;
}

void CallPass::run_worker() {
  std::unique_lock lock(mutex_);
  while (!waiting_calls_.empty()) {
    PollingRound round;
    bool has_unfinished_call = false;
    for (size_t count = waiting_calls_.size(); count > 0 && !waiting_calls_.empty(); --count) {
      std::list<Call> running;
      running.splice(running.end(), waiting_calls_, waiting_calls_.begin());
      ++running_step_count_;
      lock.unlock();
      Call& call = running.front();
      StepResult step = call.run_step();
      const TimePoint* next_time = std::get_if<TimePoint>(&step);
      if (next_time != nullptr) {
        round.add_next_step(*next_time);
        has_unfinished_call = true;
      } else {
        call = {call.key, nullptr, std::get<Result<Bytes>>(std::move(step))};
      }
      lock.lock();
      --running_step_count_;
      std::list<Call>& calls = next_time != nullptr ? waiting_calls_ : finished_calls_;
      calls.splice(calls.end(), running);
    }
    if (!has_unfinished_call || waiting_calls_.empty()) continue;
    lock.unlock();
    round.wait_for_end();
    lock.lock();
  }
  --worker_count_;
}

std::list<CallPass::Call> CallPass::take_finished_calls() {
  const std::lock_guard lock(mutex_);
  return std::exchange(finished_calls_, {});
}

bool CallPass::has_workers() {
  const std::lock_guard lock(mutex_);
  return worker_count_ > 0;
}

}  // namespace tgfs
