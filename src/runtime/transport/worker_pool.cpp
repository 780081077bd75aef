#include "runtime/transport/worker_pool.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

namespace tgfs {

struct WorkerPool::SharedState {
  struct Job {
    std::function<void()> work;
    std::function<void()> on_done;
  };

  void run_worker(Duration idle_timeout) {
    std::unique_lock lock(mutex);
    while (job_available.wait_for(lock, idle_timeout, [this] { return !jobs.empty() || loop == nullptr; }) &&
           loop != nullptr) {
      run_next_job(lock);
    }
    --idle_thread_count;
  }

  void run_next_job(std::unique_lock<std::mutex>& lock) {
    Job job = std::move(jobs.front());
    jobs.pop_front();
    has_started_job = true;
    --idle_thread_count;
    ++busy_thread_count;
    const uint64_t initial_stall_count = stall_count;
    lock.unlock();
    job.work();
    lock.lock();
    if (stall_count == initial_stall_count) --busy_thread_count;
    ++idle_thread_count;
    if (loop != nullptr) loop->post_task([finished_job = std::move(job)] { finished_job.on_done(); });
  }

  std::mutex mutex;
  std::condition_variable job_available;
  EventLoop* loop = nullptr;  // Null once the pool is destroyed.
  std::deque<Job> jobs;
  size_t idle_thread_count = 0;  // Includes threads that have not run yet.
  size_t busy_thread_count = 0;  // Excludes threads whose job started before the last stall.
  uint64_t stall_count = 0;
  bool has_started_job = false;  // Since the stall check was scheduled.
};

WorkerPool::WorkerPool(EventLoop& loop, WorkerPoolLimits limits)
    : limits_(limits),
      state_(std::make_shared<SharedState>()),
      stall_timer_(loop.create_timer([this] { check_for_stall(); })) {
  state_->loop = &loop;
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(state_->mutex);
  state_->loop = nullptr;
  state_->jobs.clear();
  state_->job_available.notify_all();
}

void WorkerPool::submit_job(std::function<void()> work, std::function<void()> on_done) {
  const std::lock_guard lock(state_->mutex);
  state_->jobs.push_back({std::move(work), std::move(on_done)});
  state_->job_available.notify_one();
  start_threads(limits_.burst_thread_count);
  schedule_stall_check();
}

void WorkerPool::check_for_stall() {
  const std::lock_guard lock(state_->mutex);
  is_stall_check_scheduled_ = false;
  if (state_->jobs.empty()) return;
  size_t thread_limit = limits_.burst_thread_count;
  if (!state_->has_started_job && state_->idle_thread_count == 0) {
    ++state_->stall_count;
    // Doubling gets past N stalled jobs in O(log N) intervals.
    thread_limit = std::max(thread_limit, 2 * std::exchange(state_->busy_thread_count, 0));
  }
  start_threads(thread_limit);
  schedule_stall_check();
}

void WorkerPool::start_threads(size_t thread_limit) {
  while (state_->idle_thread_count < state_->jobs.size() &&
         state_->idle_thread_count + state_->busy_thread_count < thread_limit) {
    if (!start_thread()) return;  // The next stall check retries.
  }
}

bool WorkerPool::start_thread() {
  try {
    std::thread(&SharedState::run_worker, state_, limits_.idle_timeout).detach();
  } catch (const std::system_error&) {
    return false;
  }
  ++state_->idle_thread_count;
  return true;
}

Status WorkerPool::reserve_thread() {
  const std::lock_guard lock(state_->mutex);
  if (state_->idle_thread_count > state_->jobs.size() || start_thread()) return {};
  return make_pid_limit_error("thread");
}

void WorkerPool::schedule_stall_check() {
  if (std::exchange(is_stall_check_scheduled_, true)) return;
  state_->has_started_job = false;
  stall_timer_->set_expiry(std::chrono::steady_clock::now() + limits_.stall_interval);
}

}  // namespace tgfs
