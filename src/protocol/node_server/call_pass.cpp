#include "protocol/node_server/call_pass.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/common/polling_round.h"

namespace tgfs {
namespace {

// On a saturated host, a thread that outlasts its time slice waits several milliseconds for the next.
constexpr Duration kTimePerWorker = std::chrono::microseconds(600);
constexpr size_t kMaxInitialWorkerCount = 6;

}  // namespace

size_t CallPass::add_workers() {
  const std::lock_guard lock(mutex_);
  if (running_step_count_ < worker_count_) return 0;
  size_t count = worker_count_;
  if (count == 0) {
    Duration total_time{};
    for (const Call& call : waiting_calls_) total_time += call.steps.hints.total_time;
    count = std::min<size_t>(1 + total_time / kTimePerWorker, kMaxInitialWorkerCount);
  }
  count = std::min(count, waiting_calls_.size());
  worker_count_ += count;
  return count;
}

void CallPass::run_worker() {
  std::unique_lock lock(mutex_);
  // This thread must sleep for the processes on its own CPU. It gets that CPU back at once only before it has
  // used much of it, so they go first.
  const auto is_local = [cpu = sched_getcpu()](const Call& call) { return call.steps.hints.cpu == cpu; };
  const auto local_end = std::partition(waiting_calls_.begin(), waiting_calls_.end(), is_local);
  run_round(lock, std::distance(waiting_calls_.begin(), local_end));
  while (!waiting_calls_.empty()) run_round(lock, waiting_calls_.size());
  --worker_count_;
}

void CallPass::run_round(std::unique_lock<std::mutex>& lock, size_t count) {
  PollingRound round;
  bool has_unfinished_call = false;
  for (; count > 0 && !waiting_calls_.empty(); --count) {
    std::list<Call> running;
    running.splice(running.end(), waiting_calls_, waiting_calls_.begin());
    ++running_step_count_;
    lock.unlock();
    Call& call = running.front();
    StepResult step = call.steps.run_step();
    const TimePoint* next_time = std::get_if<TimePoint>(&step);
    if (next_time != nullptr) {
      round.add_next_step(*next_time);
      has_unfinished_call = true;
    } else {
      call = {call.key, {}, std::get<Result<Bytes>>(std::move(step))};
    }
    lock.lock();
    --running_step_count_;
    std::list<Call>& calls = next_time != nullptr ? waiting_calls_ : finished_calls_;
    calls.splice(calls.end(), running);
  }
  if (!has_unfinished_call || waiting_calls_.empty()) return;
  lock.unlock();
  round.wait_for_end();
  lock.lock();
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
