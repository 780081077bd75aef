#include "runtime/transport/worker_pool.h"

#include <mutex>
#include <shared_mutex>

namespace tgfs {

constexpr Duration kRetryInterval = std::chrono::milliseconds(5);

struct WorkerPool::LoopReference {
  std::shared_mutex mutex;    // A worker that is preempted while it wakes the loop must not block the others.
  EventLoop* loop = nullptr;  // Null once the pool is destroyed.
};

WorkerPool::WorkerPool(EventLoop& loop, WorkerPoolLimits limits)
    : loop_(std::make_shared<LoopReference>()),
      threads_(limits),
      retry_timer_(loop.create_timer([this] { retry_thread_creation(); })) {
  loop_->loop = &loop;
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(loop_->mutex);
  loop_->loop = nullptr;
}

void WorkerPool::submit_job(std::function<void()> work, std::function<void()> on_done) {
  threads_.submit_job([reference = loop_, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    const std::shared_lock lock(reference->mutex);
    if (reference->loop == nullptr) return;
    reference->loop->post_task([work = std::move(work), on_done = std::move(on_done)] { on_done(); });
  });
  retry_timer_->set_expiry(Clock::now() + kRetryInterval);
}

void WorkerPool::retry_thread_creation() {
  if (threads_.retry_thread_creation()) retry_timer_->set_expiry(Clock::now() + kRetryInterval);
}

}  // namespace tgfs
