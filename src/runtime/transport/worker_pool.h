// Blocking work whose completion runs on an event loop.
#pragma once

#include <functional>
#include <memory>

#include "base/common/thread_pool.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

using WorkerPoolLimits = ThreadPoolLimits;

// Called only on the loop's thread. Destruction drops the queued jobs and abandons the running ones.
class WorkerPool {
 public:
  explicit WorkerPool(EventLoop& loop, WorkerPoolLimits limits = {});
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Runs `work` on a worker thread, then `on_done` on the loop's thread, which also destroys both.
  void submit_job(std::function<void()> work, std::function<void()> on_done);
  Status reserve_thread() { return threads_.reserve_thread(); }

 private:
  struct LoopReference;

  void retry_thread_creation();

  std::shared_ptr<LoopReference> loop_;
  ThreadPool threads_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace tgfs
