#include "base/common/parallel.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/common/thread_pool.h"

namespace tgfs {
namespace {

constexpr size_t kMaxThreadCount = 8;

class ParallelRun {
 public:
  ParallelRun(size_t count, const ParallelTask& task) : count_(count), task_(task) {}

  // A thread that starts after the last task finds no index, and so does not use `task_`.
  void run_tasks() {
    size_t own_count = 0;
    for (size_t index = next_index_++; index < count_; index = next_index_++, ++own_count) task_(index);
    const std::lock_guard lock(mutex_);
    finished_count_ += own_count;
    if (finished_count_ == count_) has_finished_.notify_one();
  }

  void wait_until_finished() {
    std::unique_lock lock(mutex_);
    has_finished_.wait(lock, [this] { return finished_count_ == count_; });
  }

 private:
  const size_t count_;
  const ParallelTask& task_;
  std::atomic<size_t> next_index_ = 0;
  std::mutex mutex_;
  std::condition_variable has_finished_;
  size_t finished_count_ = 0;
};

}  // namespace

void run_in_parallel(size_t count, const ParallelTask& task) {
  if (count <= 1) return run_serially(count, task);
  static const size_t thread_count = std::min<size_t>(std::thread::hardware_concurrency(), kMaxThreadCount);
  // Never destroyed, because a worker thread may call this function during the exit.
  static ThreadPool& pool = *new ThreadPool({.burst_thread_count = kMaxThreadCount,
                                             .idle_timeout = std::chrono::minutes(10),
                                             .max_thread_count = kMaxThreadCount});
  const auto run = std::make_shared<ParallelRun>(count, task);
  for (size_t index = 1; index < std::min(count, thread_count); ++index)
    pool.submit_job([run] { run->run_tasks(); });
  run->run_tasks();
  run->wait_until_finished();
}

}  // namespace tgfs
