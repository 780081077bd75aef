#include "protocol/node_server/call_scheduler.h"

#include <algorithm>
#include <atomic>

namespace tgfs {
namespace {

// A call that is seen past its deadline may be healthy, if the node was paused.
constexpr Duration kOverdueGracePeriod = std::chrono::milliseconds(50);
// An operation with a shorter timeout loses little time by waiting for a call that may still return.
constexpr Duration kMinStuckTime = std::chrono::seconds(1);

// Calls that are prepared together start alone after this time, so that one that blocks costs the others no
// more. That repeats their work, so it exceeds the time that a job takes on an oversubscribed core.
constexpr Duration kJointJobTimeout = std::chrono::milliseconds(500);
// On a saturated host, a thread that outlasts its time slice waits several milliseconds for the next. So
// small jobs on several threads finish sooner than one large job, although they use more CPU time
// (journal/busy-node.md).
constexpr size_t kMaxJointCallCount = 4;

tl::unexpected<Error> make_not_started_error() {
  return make_error(kNotStartedCode, "still blocked in an earlier operation");
}

}  // namespace

// Calls that one worker thread prepares and completes. Each is the first of its queue. Exactly one of
// `commit` and `cancel` succeeds, so each call runs either in the job or alone.
struct CallScheduler::JointJob {
  enum class State : uint8_t { kPreparing, kCommitted, kCanceled };

  bool commit() { return leave_preparation(State::kCommitted); }
  bool cancel() {
    is_canceled = true;
    return leave_preparation(State::kCanceled);
  }
  bool leave_preparation(State new_state) {
    State previous = State::kPreparing;
    return state.compare_exchange_strong(previous, new_state) || previous == new_state;
  }

  std::vector<size_t> indexes;
  std::vector<std::optional<Result<Bytes>>> results;  // Empty for a call that must run alone.
  std::atomic<State> state = State::kPreparing;
  std::atomic<bool> is_canceled = false;
};

void CallScheduler::run_batch(const std::shared_ptr<CallBatch>& calls, TimePoint deadline,
                              std::function<void(Results)> on_done) {
  Results results(calls->get_count());
  std::vector<size_t> deferred_indexes;
  for (size_t index = 0; index < results.size(); ++index) {
    // Invariant: calls with one key run one at a time, in the order of their batches. A call that could run
    // on the event loop would otherwise overtake an earlier one on a worker thread, such as a `resume` its
    // `stop`.
    const bool must_wait = calls->get_delay(index) > Duration{} ||
                           (!queues_.empty() && queues_.contains(calls->get_ordering_key(index)));
    if (!must_wait) results[index] = calls->run_call(index, Blocking::kForbidden);
    if (must_wait || would_block(results[index])) deferred_indexes.push_back(index);
  }
  if (deferred_indexes.empty()) return on_done(std::move(results));

  const auto batch = std::make_shared<PendingBatch>(PendingBatch{
      calls, deadline, deadline - environment_.get_time(), std::move(results), 0, std::move(on_done)});
  std::vector<std::shared_ptr<JointJob>> jobs;
  for (const size_t index : deferred_indexes) {
    if (deferred_indexes.size() == 1 || queues_.contains(calls->get_ordering_key(index)) ||
        !calls->can_prepare_call(index)) {
      enqueue_call(batch, index);
      continue;
    }
    if (jobs.empty() || jobs.back()->indexes.size() == kMaxJointCallCount)
      jobs.push_back(std::make_shared<JointJob>());
    jobs.back()->indexes.push_back(index);
    enqueue_call(batch, index, jobs.back());
  }
  for (const auto& job : jobs) start_joint_job(batch, job);
  batches_.push_back(batch);
  finish_batches();
}

void CallScheduler::enqueue_call(const std::shared_ptr<PendingBatch>& batch, size_t index,
                                 const std::shared_ptr<JointJob>& joint_job) {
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
  const Duration delay =
      joint_job ? std::min(kJointJobTimeout, (batch->deadline - now) / 4) : batch->calls->get_delay(index);
  queue.push_back({batch, index, now + delay, joint_job});
  if (queue.size() == 1) {
    queue.front().become_first(now);
  } else {
    batch->results[index] = make_error(kNotStartedCode, "blocked in an earlier operation until the deadline");
  }
  if (!joint_job) run_queue(key);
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

void CallScheduler::start_joint_job(const std::shared_ptr<PendingBatch>& batch,
                                    const std::shared_ptr<JointJob>& job) {
  environment_.run_blocking(
      [calls = batch->calls, job] {
        const auto prepared_calls = calls->prepare_calls(job->indexes, job->is_canceled);
        // After a cancellation the calls run alone, and completing them here too would run each twice.
        if (!job->commit()) return;
        for (const CallBatch::PreparedCall& call : prepared_calls)
          job->results.push_back(call ? std::optional(call()) : std::nullopt);
      },
      [this, batch, job] {
        // The calls of a canceled job may have left their queues, whose first calls then belong to other
        // batches.
        if (job->state != JointJob::State::kCommitted) return;
        finish_joint_job(*batch, *job);
        finish_batches();
        on_worker_done_();
      });
}

void CallScheduler::finish_joint_job(const PendingBatch& batch, JointJob& job) {
  for (size_t position = 0; position < job.indexes.size(); ++position) {
    const uint64_t key = batch.calls->get_ordering_key(job.indexes[position]);
    QueuedCall& call = queues_.at(key).front();
    call.start_time = environment_.get_time();
    call.joint_job.reset();
    if (auto& result = job.results[position]) finish_first_call(key, std::move(*result));
    run_queue(key);
  }
}

void CallScheduler::run_queue(uint64_t key) {
  while (queues_.contains(key)) {
    QueuedCall& call = queues_.at(key).front();
    if (call.start_time > environment_.get_time()) return;
    // A job that has committed on its thread owns the call, although its completion has not arrived yet.
    if (call.joint_job && !call.joint_job->cancel()) {
      call.start_time = kNever;
      return;
    }
    Result<Bytes> result = call.batch->calls->run_call(call.index, Blocking::kForbidden);
    if (would_block(result)) {
      call.start_time = kNever;
      return start_worker(key, call);
    }
    finish_first_call(key, std::move(result));
  }
}

void CallScheduler::start_worker(uint64_t key, const QueuedCall& call) {
  auto result = std::make_shared<Result<Bytes>>();
  environment_.run_blocking([result, calls = call.batch->calls,
                             index = call.index] { *result = calls->run_call(index, Blocking::kAllowed); },
                            [this, result, key] {
                              finish_first_call(key, std::move(*result));
                              run_queue(key);
                              finish_batches();
                              on_worker_done_();
                            });
}

void CallScheduler::finish_first_call(uint64_t key, Result<Bytes> result) {
  auto& queue = queues_.at(key);
  PendingBatch& batch = *queue.front().batch;
  // Invariant: a call that returns after its deadline changes no result. Its batch has moved `results` away.
  if (batch.on_done) batch.results[queue.front().index] = std::move(result);
  --batch.pending_count;
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(key);
  } else {
    queue.front().become_first(environment_.get_time());
  }
}

void CallScheduler::record_expiry(const std::shared_ptr<PendingBatch>& batch) {
  for (auto& [key, queue] : queues_) {
    if (std::ranges::count(queue, batch, &QueuedCall::batch) == 0) continue;
    QueuedCall& first = queue.front();
    first.expired_timeout = std::max(first.expired_timeout, batch->timeout);
    first.overdue_time = std::min(first.overdue_time, environment_.get_time() + kOverdueGracePeriod);
    // Invariant: no call starts after its batch was reported. A write would otherwise take effect arbitrarily
    // long after its operation has returned.
    queue.remove_if([&](const QueuedCall& call) { return call.batch == batch && &call != &first; });
  }
}

void CallScheduler::finish_batches() {
  const TimePoint now = environment_.get_time();
  const auto is_finished = [now](const auto& batch) {
    return batch->pending_count == 0 || batch->deadline <= now;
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
  for (auto position = queues_.begin(); position != queues_.end();) run_queue((position++)->first);
  fail_blocked_calls();
  finish_batches();
}

TimePoint CallScheduler::get_wakeup() const {
  TimePoint wakeup = kNever;
  for (const auto& [key, queue] : queues_) {
    wakeup = std::min(wakeup, queue.front().start_time);
    for (auto call = std::next(queue.begin()); call != queue.end(); ++call)
      wakeup = std::min(wakeup, queue.front().get_stuck_time(call->batch->timeout));
  }
  for (const auto& batch : batches_) wakeup = std::min(wakeup, batch->deadline);
  return wakeup;
}

}  // namespace tgfs
