// Threads for blocking work, created on demand and ended when idle.
#pragma once

#include <functional>
#include <memory>

#include "base/common/error.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

struct WorkerPoolLimits {
  // The number of threads that share a burst of jobs while jobs keep finishing.
  size_t burst_thread_count = 4;
  // When no queued job starts for this long, the busy threads count as stalled and more are created.
  Duration stall_interval = std::chrono::milliseconds(5);
  Duration idle_timeout = std::chrono::seconds(1);
};

// Called only on the loop's thread. Destruction drops the queued jobs and abandons the running ones.
class WorkerPool {
 public:
  explicit WorkerPool(EventLoop& loop, WorkerPoolLimits limits = {});
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Runs `work` on a worker thread, then `on_done` on the loop's thread, which also destroys both.
  void submit_job(std::function<void()> work, std::function<void()> on_done);
  // Ensures that a thread is idle for one more job, whatever the limits. Returns EAGAIN if none can start.
  Status reserve_thread();

 private:
  struct SharedState;

  void check_for_stall();
  // Creates threads for the queued jobs, up to `thread_limit` that are not stalled. Requires the mutex.
  void start_threads(size_t thread_limit);
  // Returns false if the host is out of PIDs or memory. Requires the mutex.
  bool start_thread();
  void schedule_stall_check();

  WorkerPoolLimits limits_;
  std::shared_ptr<SharedState> state_;
  std::unique_ptr<Timer> stall_timer_;
  bool is_stall_check_scheduled_ = false;
};

}  // namespace tgfs
