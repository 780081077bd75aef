#include "protocol/node_server/call_scheduler.h"

#include <algorithm>

namespace tgfs {
namespace {

// A call that is seen past its deadline may be healthy, if the node was paused.
constexpr Duration kOverdueGracePeriod = std::chrono::milliseconds(50);
// An operation with a shorter timeout loses little time by waiting for a call that may still return.
constexpr Duration kMinStuckTime = std::chrono::seconds(1);

// A pass that takes longer gets more threads, and is checked again after each further quarter of its age.
constexpr Duration kPassCheckDelay = std::chrono::milliseconds(3);

// A hung file system keeps these threads, and the node server has 2,048.
constexpr size_t kMaxCallsPerDevice = 256;

tl::unexpected<Error> make_device_busy_error() {
  return make_error(kNotStartedCode, "waited for other calls on its file system until the deadline");
}

tl::unexpected<Error> make_not_started_error() {
  return make_error(kNotStartedCode, "still blocked in an earlier operation");
}

}  // namespace

void CallScheduler::run_batch(const std::shared_ptr<CallBatch>& calls, TimePoint deadline,
                              std::function<void(Results)> on_done) {
  Results results(calls->get_count());
  std::vector<std::pair<size_t, CallSteps>> deferred_calls;
  for (size_t index = 0; index < results.size(); ++index) {
    // Invariant: calls with one key run one at a time, in the order of their batches. A call that could run
    // on the event loop would otherwise overtake an earlier one on a worker thread, such as a `resume` its
    // `stop`.
    const bool must_wait = calls->get_delay(index) > Duration{} ||
                           (!queues_.empty() && queues_.contains(calls->get_ordering_key(index)));
    if (!must_wait) results[index] = calls->run_call(index, Blocking::kForbidden);
    if (must_wait || would_block(results[index]))
      deferred_calls.emplace_back(index, must_wait ? CallSteps() : calls->take_steps());
  }
  if (deferred_calls.empty()) return on_done(std::move(results));

  const TimePoint now = environment_.get_time();
  const auto batch = std::make_shared<PendingBatch>(
      PendingBatch{calls, deadline, deadline - now, std::move(results), 0, std::move(on_done), now});
  for (auto& [index, steps] : deferred_calls) enqueue_call(batch, index, std::move(steps));
  batches_.push_back(batch);
  finish_batches();
}

void CallScheduler::limit_stall(const CallBatch& calls, Duration max_stall_time, const Error& cause) {
  for (const auto& batch : batches_) {
    if (batch->calls.get() == &calls) batch->stall_limit = {max_stall_time, cause};
  }
}

CallScheduler::Results CallScheduler::copy_results(const CallBatch& calls) const {
  for (const auto& batch : batches_) {
    if (batch->calls.get() == &calls) return batch->results;
  }
  return {calls.get_count(), make_not_started_error()};
}

void CallScheduler::enqueue_call(const std::shared_ptr<PendingBatch>& batch, size_t index, CallSteps steps) {
  const TimePoint now = environment_.get_time();
  const uint64_t key = batch->calls->get_ordering_key(index);
  auto& queue = queues_[key];
  // Invariant: a hung call holds one thread. Later calls with its key fail without starting, so a write among
  // them is `failed`, not `unknown`.
  if (!queue.empty() && queue.front().get_stuck_time(batch->timeout) <= now) {
    batch->results[index] = make_not_started_error();
    return;
  }
  ++batch->pending_count;
  queue.push_back({batch, index, now + batch->calls->get_delay(index)});
  if (queue.size() == 1) {
    queue.front().become_first(now);
    if (steps.run_step) return start_call(key, queue.front(), std::move(steps));
  } else {
    batch->results[index] = make_error(kNotStartedCode, "blocked in an earlier operation until the deadline");
  }
  run_queue(key);
}

void CallScheduler::QueuedCall::become_first(TimePoint now) {
  first_time = now;
  batch->results[index] = make_error(ETIMEDOUT, "blocked until the deadline");
}

// Invariant: no operation gives up on a call because one with a shorter timeout did. Equal timeouts of
// clients reach a node with different margins, hence the tolerance.
TimePoint CallScheduler::QueuedCall::get_stuck_time(Duration timeout) const {
  if (expired_timeout < timeout - timeout / 4) return kNever;
  return std::max(overdue_time, first_time + std::max(timeout, kMinStuckTime));
}

void CallScheduler::run_queue(uint64_t key) {
  while (queues_.contains(key)) {
    QueuedCall& call = queues_.at(key).front();
    if (call.start_time == kNever || call.start_time > environment_.get_time())
      return lower_wakeup(queues_.at(key));
    Result<Bytes> result = call.batch->calls->run_call(call.index, Blocking::kForbidden);
    if (would_block(result)) return start_call(key, call, call.batch->calls->take_steps());
    finish_first_call(key, std::move(result));
  }
}

void CallScheduler::start_call(uint64_t key, QueuedCall& call, CallSteps steps) {
  call.start_time = kNever;
  const std::shared_ptr<CallBatch>& calls = call.batch->calls;
  if (steps.run_step) {
    steps.run_step = [calls, run_step = std::move(steps.run_step)] { return run_step(); };
    return stepwise_calls_.push_back({key, std::move(steps)});
  }
  if (const uint64_t device_id = calls->get_device_id(call.index)) {
    DeviceCalls& device = devices_[device_id];
    if (device.running_count == kMaxCallsPerDevice) return device.waiting_keys.push_back(key);
    ++device.running_count;
    call.device_id = device_id;
  }
  const auto run_call = [calls, index = call.index] { return calls->run_call(index, Blocking::kAllowed); };
  start_workers(std::make_shared<CallPass>(std::list{CallPass::Call{key, {run_call}}}));
}

void CallScheduler::start_workers(const std::shared_ptr<CallPass>& pass) {
  for (size_t count = pass->add_workers(); count > 0; --count) {
    environment_.run_blocking(
        [pass, system_calls = environment_.get_step_system_calls()] { pass->run_worker(system_calls); },
        [this, pass] {
          if (!pass->has_workers())
            passes_.remove_if([&](const RunningPass& running) { return running.pass == pass; });
          collect_results(*pass);
          finish_batches();
          on_worker_done_();
        });
  }
}

void CallScheduler::collect_results(CallPass& pass) {
  for (CallPass::Call& call : pass.take_finished_calls()) {
    finish_first_call(call.key, std::move(call.result));
    run_queue(call.key);
  }
}

void CallScheduler::check_passes() {
  for (RunningPass& running : passes_) {
    const TimePoint now = environment_.get_time();
    if (running.check_time > now) continue;
    running.check_time = now + std::max(kPassCheckDelay, (now - running.start_time) / 4);
    start_workers(running.pass);
    collect_results(*running.pass);
  }
}

void CallScheduler::finish_first_call(uint64_t key, Result<Bytes> result) {
  auto& queue = queues_.at(key);
  PendingBatch& batch = *queue.front().batch;
  // Invariant: a call that returns after its deadline changes no result. Its batch has moved `results` away.
  if (batch.on_done) batch.results[queue.front().index] = std::move(result);
  --batch.pending_count;
  batch.progress_time = environment_.get_time();
  if (queue.front().device_id != 0) release_device(queue.front().device_id);
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(key);
  } else {
    queue.front().become_first(environment_.get_time());
  }
}

void CallScheduler::release_device(uint64_t device_id) {
  DeviceCalls& device = devices_.at(device_id);
  --device.running_count;
  if (!device.waiting_keys.empty()) {
    const uint64_t key = device.waiting_keys.front();
    device.waiting_keys.pop_front();
    start_call(key, queues_.at(key).front(), {});
  }
  if (device.running_count == 0) devices_.erase(device_id);
}

void CallScheduler::cancel_waiting_calls(const std::shared_ptr<PendingBatch>& batch) {
  std::vector<uint64_t> keys;
  for (auto& [device_id, device] : devices_) {
    const auto is_of_batch = [&](uint64_t key) { return queues_.at(key).front().batch == batch; };
    std::ranges::copy_if(device.waiting_keys, std::back_inserter(keys), is_of_batch);
    device.waiting_keys.remove_if(is_of_batch);
  }
  for (const uint64_t key : keys) {
    finish_first_call(key, make_device_busy_error());
    run_queue(key);
  }
}

void CallScheduler::record_expiry(const std::shared_ptr<PendingBatch>& batch) {
  const Duration unused_time = std::max(batch->deadline - environment_.get_time(), Duration{});
  batch->timeout -= unused_time;
  for (auto& [key, queue] : queues_) {
    if (std::ranges::count(queue, batch, &QueuedCall::batch) == 0) continue;
    for (const QueuedCall& call : queue) {
      if (call.batch == batch && unused_time > Duration{})
        batch->results[call.index] = tl::unexpected(batch->stall_limit.value().cause);
    }
    QueuedCall& first = queue.front();
    first.expired_timeout = std::max(first.expired_timeout, batch->timeout);
    first.overdue_time = std::min(first.overdue_time, environment_.get_time() + kOverdueGracePeriod);
    // Invariant: no call starts after its batch was reported. A write would otherwise take effect arbitrarily
    // long after its operation has returned.
    queue.remove_if([&](const QueuedCall& call) { return call.batch == batch && &call != &first; });
    lower_wakeup(queue);
  }
  cancel_waiting_calls(batch);
}

void CallScheduler::finish_batches() {
  const TimePoint now = environment_.get_time();
  if (!stepwise_calls_.empty()) {
    const bool is_shared = stepwise_calls_.size() > 1;
    const auto pass = std::make_shared<CallPass>(std::exchange(stepwise_calls_, {}));
    if (is_shared) passes_.push_back({pass, now, now + kPassCheckDelay});
    start_workers(pass);
  }
  const auto is_finished = [now](const auto& batch) {
    return batch->pending_count == 0 || batch->get_end_time() <= now;
  };
  // A callback may start another batch, so each search starts again.
  for (auto position = std::ranges::find_if(batches_, is_finished); position != batches_.end();
       position = std::ranges::find_if(batches_, is_finished)) {
    const std::shared_ptr<PendingBatch> batch = *position;
    batches_.erase(position);
    if (batch->pending_count > 0) record_expiry(batch);
    std::exchange(batch->on_done, nullptr)(std::move(batch->results));
  }
}

void CallScheduler::fail_blocked_calls() {
  for (auto& [key, queue] : queues_) {
    const QueuedCall& first = queue.front();
    // The first call stays queued until it returns, so that no later call with its key runs beside it.
    queue.remove_if([&](const QueuedCall& call) {
      if (&call == &first || first.get_stuck_time(call.batch->timeout) > environment_.get_time())
        return false;
      call.batch->results[call.index] = make_not_started_error();
      --call.batch->pending_count;
      return true;
    });
  }
}

void CallScheduler::advance_time() {
  check_passes();
  for (auto position = queues_.begin(); position != queues_.end();) run_queue((position++)->first);
  fail_blocked_calls();
  queue_wakeup_ = kNever;
  for (const auto& [key, queue] : queues_) lower_wakeup(queue);
  finish_batches();
}

void CallScheduler::lower_wakeup(const std::list<QueuedCall>& queue) {
  queue_wakeup_ = std::min(queue_wakeup_, queue.front().start_time);
  for (auto call = std::next(queue.begin()); call != queue.end(); ++call)
    queue_wakeup_ = std::min(queue_wakeup_, queue.front().get_stuck_time(call->batch->timeout));
}

TimePoint CallScheduler::get_wakeup() const {
  TimePoint wakeup = queues_.empty() ? kNever : queue_wakeup_;
  for (const auto& batch : batches_) wakeup = std::min(wakeup, batch->get_end_time());
  for (const RunningPass& running : passes_) wakeup = std::min(wakeup, running.check_time);
  return wakeup;
}

}  // namespace tgfs
