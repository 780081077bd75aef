// Runs a node's calls into its providers: on the event loop where they cannot block, else on worker threads,
// in order for each ordering key, and with a deadline for each batch.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/common/environment.h"
#include "protocol/node_server/call_pass.h"
#include "provider/entry/entry.h"

namespace tgfs {

// The error code of a call that was never started, because an earlier call with its key has not returned.
// A call that has not returned at the deadline has ETIMEDOUT, and may still take effect.
inline constexpr int kNotStartedCode = ETIME;

inline bool would_block(const Result<Bytes>& result) { return !result && result.error().code == EWOULDBLOCK; }

// Calls with the indexes below `get_count`. Worker threads may run several at once.
class CallBatch {
 public:
  virtual ~CallBatch() = default;

  virtual size_t get_count() const = 0;
  virtual uint64_t get_ordering_key(size_t index) const = 0;
  virtual Duration get_delay(size_t /*index*/) const { return {}; }
  // If not 0, the call waits for its turn among those on this file system.
  virtual uint64_t get_device_id(size_t /*index*/) const { return 0; }
  virtual Result<Bytes> run_call(size_t index, Blocking blocking) = 0;
  // May follow a `run_call` that has returned EWOULDBLOCK. Returns steps that replace the blocking call, and
  // let it share a thread with others, if there are any. They need this object.
  virtual CallSteps take_steps() { return {}; }
};

class CallScheduler {
 public:
  using Results = std::vector<Result<Bytes>>;

  // `on_worker_done` runs after the scheduler has handled the end of a call on a worker thread.
  CallScheduler(Environment& environment, std::function<void()> on_worker_done)
      : environment_(environment), on_worker_done_(std::move(on_worker_done)) {}

  // Calls `on_done` once, when every call has returned or at `deadline`, possibly before it returns.
  void run_batch(const std::shared_ptr<CallBatch>& calls, TimePoint deadline,
                 std::function<void(Results)> on_done);
  // Also ends the batch of `calls` once none of its calls has returned for `max_stall_time`. Its pending
  // calls then have the error `cause`.
  void limit_stall(const CallBatch& calls, Duration max_stall_time, const Error& cause);
  // Returns the results so far of `calls`, whose batch has not ended. A pending call has an error.
  Results copy_results(const CallBatch& calls) const;
  void advance_time();
  TimePoint get_wakeup() const;
  bool is_idle() const { return queues_.empty(); }

 private:
  struct StallLimit {
    Duration max_time;
    Error cause;
  };

  struct PendingBatch {
    TimePoint get_end_time() const {
      return stall_limit ? std::min(deadline, progress_time + stall_limit->max_time) : deadline;
    }

    std::shared_ptr<CallBatch> calls;
    TimePoint deadline;
    Duration timeout;
    Results results;  // For a pending call, the result if the deadline comes first.
    size_t pending_count = 0;
    std::function<void(Results)> on_done;  // Empty once called.
    TimePoint progress_time;               // The start of the batch, or the return of its latest call.
    std::optional<StallLimit> stall_limit;
  };

  struct QueuedCall {
    void become_first(TimePoint now);
    // From this time on, a batch with `timeout` does not wait behind this call.
    TimePoint get_stuck_time(Duration timeout) const;

    std::shared_ptr<PendingBatch> batch;
    size_t index = 0;
    TimePoint start_time;  // kNever once the call is on a worker thread, or waits for one.
    // The remaining members apply to the first call of a queue.
    TimePoint first_time = kNever;
    TimePoint overdue_time = kNever;
    Duration
        expired_timeout{};   // The longest timeout of a batch that has expired while it awaited this call.
    uint64_t device_id = 0;  // If not 0, the call counts as running on that device.
  };

  struct DeviceCalls {
    size_t running_count = 0;
    std::list<uint64_t> waiting_keys;
  };

  struct RunningPass {
    std::shared_ptr<CallPass> pass;
    TimePoint start_time;
    TimePoint check_time;
  };

  void enqueue_call(const std::shared_ptr<PendingBatch>& batch, size_t index, CallSteps steps);
  void run_queue(uint64_t key);
  void start_call(uint64_t key, QueuedCall& call, CallSteps steps);
  void start_workers(const std::shared_ptr<CallPass>& pass);
  void collect_results(CallPass& pass);
  void check_passes();
  void finish_first_call(uint64_t key, Result<Bytes> result);
  void release_device(uint64_t device_id);
  void record_expiry(const std::shared_ptr<PendingBatch>& batch);
  void cancel_waiting_calls(const std::shared_ptr<PendingBatch>& batch);
  void lower_wakeup(const std::list<QueuedCall>& queue);
  void fail_blocked_calls();
  void finish_batches();

  Environment& environment_;
  std::function<void()> on_worker_done_;
  std::map<uint64_t, std::list<QueuedCall>> queues_;  // By ordering key. No queue is empty.
  TimePoint queue_wakeup_ = kNever;                   // No queue needs `advance_time` earlier.
  std::map<uint64_t, DeviceCalls> devices_;           // Each has a running call.
  std::list<std::shared_ptr<PendingBatch>> batches_;
  std::list<CallPass::Call> stepwise_calls_;  // Those that one event starts form a pass.
  std::list<RunningPass> passes_;             // Only those of several calls.
};

}  // namespace tgfs
