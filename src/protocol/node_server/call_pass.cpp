#include "protocol/node_server/call_pass.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

// On a saturated host, a thread that outlasts its time slice waits several milliseconds for the next.
constexpr Duration kTimePerWorker = std::chrono::microseconds(450);
constexpr size_t kMaxInitialWorkerCount = 6;
// The processes that one worker resumes preempt the other workers (journal/one-sampler.md).
constexpr size_t kMaxInterruptingWorkerCount = 2;

}  // namespace

size_t CallPass::add_workers() {
  const std::lock_guard lock(mutex_);
  if (running_step_count_ < worker_count_) return 0;
  size_t count = worker_count_;
  if (count == 0) {
    Duration total_time{};
    for (const Call& call : waiting_calls_) total_time += call.steps.hints.total_time;
    count = std::min<size_t>(1 + total_time / kTimePerWorker, kMaxInitialWorkerCount);
    if (std::ranges::any_of(waiting_calls_,
                            [](const Call& call) { return call.steps.hints.needs_interrupt; }))
      count = std::min(count, kMaxInterruptingWorkerCount);
  }
  count = std::min(count, waiting_calls_.size());
  worker_count_ += count;
  return count;
}

void CallPass::run_worker(const StepSystemCalls& system_calls) {
  std::unique_lock lock(mutex_);
  const auto advance_calls = [&](CallPredicate is_selected) {
    const size_t count = std::ranges::count_if(waiting_calls_, is_selected);
    lock.unlock();
    system_calls.run_and_wait([&] { return run_round(count, is_selected); });
    lock.lock();
  };
  // This thread must sleep for the processes on its own CPU. It gets that CPU back at once only before it has
  // used much of it, so they go first.
  advance_calls([cpu = system_calls.get_cpu()](const Call& call) { return call.steps.hints.cpu == cpu; });
  while (!waiting_calls_.empty()) advance_calls([](const Call& /*call*/) { return true; });
  --worker_count_;
}

NextStep CallPass::run_round(size_t count, CallPredicate is_selected) {
  std::unique_lock lock(mutex_);
  NextStep next_step;
  for (; count > 0; --count) {
    // Other workers change the list whenever it is unlocked.
    const auto position = std::ranges::find_if(waiting_calls_, is_selected);
    if (position == waiting_calls_.end()) break;
    std::list<Call> running;
    running.splice(running.end(), waiting_calls_, position);
    ++running_step_count_;
    lock.unlock();
    Call& call = running.front();
    StepResult step = call.steps.run_step();
    const TimePoint* next_time = std::get_if<TimePoint>(&step);
    if (next_time != nullptr) {
      next_step = std::min(next_step.value_or(kNever), *next_time);
    } else {
      call.steps = CallSteps();
      call.result = std::get<Result<Bytes>>(std::move(step));
    }
    lock.lock();
    --running_step_count_;
    std::list<Call>& calls = next_time != nullptr ? waiting_calls_ : finished_calls_;
    calls.splice(calls.end(), running);
  }
  return waiting_calls_.empty() ? std::nullopt : next_step;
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
