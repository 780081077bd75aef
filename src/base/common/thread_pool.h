// Threads for work that may block forever, created on demand and ended when idle.
#pragma once

#include <functional>
#include <memory>

#include "base/common/time.h"

namespace tgfs {

struct ThreadPoolLimits {
  // The number of threads that share a burst of jobs while jobs keep finishing.
  size_t burst_thread_count = 4;
  // A job that runs for this long counts as stalled, and no longer delays the queued ones.
  Duration stall_interval = std::chrono::milliseconds(5);
  Duration idle_timeout = std::chrono::seconds(1);
  // Includes blocked threads, each of which holds about 32 KiB of kernel and user stack.
  size_t max_thread_count = 2048;
};

// Thread-safe. Destruction drops the queued jobs and abandons the running ones.
class ThreadPool {
 public:
  explicit ThreadPool(ThreadPoolLimits limits = {});
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  // Jobs start in order. Once `max_thread_count` jobs are running, `job` waits for the end of one.
  void submit_job(std::function<void()> job);
  // Without a free PID, queued jobs wait for this call, the next submission or the end of a job. Returns
  // whether a job is queued.
  bool retry_thread_creation();
  // Ensures that a thread is idle for one more job. Returns EAGAIN if none can start.
  Status reserve_thread();

 private:
  class SharedState;

  std::shared_ptr<SharedState> state_;
};

// For all jobs of a process that need no limits of their own. Never destroyed.
ThreadPool& get_background_threads();

}  // namespace tgfs
