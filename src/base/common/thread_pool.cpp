#include "base/common/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <deque>
#include <list>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include "base/common/address_space_limit.h"
#include "base/common/event_count.h"

namespace tgfs {

// Invariant: while a job is queued, a thread that runs no job is awake or waits for the next stall, unless no
// more threads can be created. So blocked jobs never hold up the queue.
class ThreadPool::SharedState : public std::enable_shared_from_this<SharedState> {
 public:
  explicit SharedState(ThreadPoolLimits limits) : limits_(limits) {}

  void submit_job(std::function<void()> job) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    provide_thread(lock);
  }

  bool retry_thread_creation() {
    std::unique_lock lock(mutex_);
    if (jobs_.empty()) return false;
    if (idle_thread_count_ == 0) start_thread(lock);
    return true;
  }

  bool reserve_thread() {
    std::unique_lock lock(mutex_);
    return idle_thread_count_ > jobs_.size() || start_thread(lock);
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    jobs_.clear();
    for (const auto& sleeper : sleepers_) sleeper->add_event();
  }

 private:
  // Releases `lock`, before a woken or new thread may preempt this one.
  void provide_thread(std::unique_lock<std::mutex>& lock) {
    const size_t awake_count = idle_thread_count_ - sleepers_.size();
    if (awake_count >= jobs_.size() ||
        (awake_count > 0 && awake_count + start_times_.size() >= limits_.burst_thread_count)) {
      lock.unlock();
    } else if (sleepers_.empty()) {
      start_thread(lock);
    } else {
      // The thread that slept last has the warmest caches, and the others can reach their timeout.
      const std::shared_ptr<EventCount> sleeper = std::move(sleepers_.back());
      sleepers_.pop_back();
      lock.unlock();
      sleeper->add_event();
    }
  }

  // Releases `lock`. Returns false at the limit, and if the host is out of PIDs or memory.
  bool start_thread(std::unique_lock<std::mutex>& lock) {
    const bool is_below_limit = start_times_.size() + idle_thread_count_ < limits_.max_thread_count;
    if (is_below_limit) ++idle_thread_count_;
    lock.unlock();
    if (!is_below_limit) return false;
    try {
      if (!has_free_address_space(0)) throw std::system_error(ENOMEM, std::generic_category());
      // LeakSanitizer reports an allocation that a starting thread has not finished when the process exits.
      std::thread(&SharedState::run_worker, shared_from_this(), std::make_shared<EventCount>()).detach();
    } catch (const std::system_error&) {
      const std::lock_guard failure_lock(mutex_);
      --idle_thread_count_;
      return false;
    }
    return true;
  }

  // Returns when the next job may start. Each stalled job admits two more, which gets past N blocked jobs in
  // O(log N) intervals.
  TimePoint get_admission_time() const {
    if (start_times_.size() < limits_.burst_thread_count) return {};
    const auto index = static_cast<ptrdiff_t>((start_times_.size() - limits_.burst_thread_count) / 2);
    return *std::next(start_times_.begin(), index) + limits_.stall_interval;
  }

  void run_worker(const std::shared_ptr<EventCount>& wakeups) {
    std::unique_lock lock(mutex_);
    for (TimePoint idle_time = Clock::now(); !is_closed_;) {
      const TimePoint time = jobs_.empty() ? idle_time + limits_.idle_timeout : get_admission_time();
      if (time > Clock::now()) {
        const uint32_t count = wakeups->get_count();
        sleepers_.push_back(wakeups);
        lock.unlock();
        wakeups->wait_for_event(count, time);
        lock.lock();
        std::erase(sleepers_, wakeups);
      } else if (jobs_.empty()) {
        break;
      } else {
        run_next_job(lock);
        idle_time = Clock::now();
      }
    }
    --idle_thread_count_;
    provide_thread(lock);
  }

  void run_next_job(std::unique_lock<std::mutex>& lock) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    const auto start_time = start_times_.insert(start_times_.end(), Clock::now());
    --idle_thread_count_;
    provide_thread(lock);
    job();
    job = nullptr;
    lock.lock();
    start_times_.erase(start_time);
    ++idle_thread_count_;
  }

  const ThreadPoolLimits limits_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<EventCount>> sleepers_;  // Of the idle threads that nothing has woken.
  std::deque<std::function<void()>> jobs_;
  std::list<TimePoint> start_times_;  // Of the running jobs, in ascending order.
  size_t idle_thread_count_ = 0;      // Includes threads that have not run yet.
  bool is_closed_ = false;
};

ThreadPool::ThreadPool(ThreadPoolLimits limits) : state_(std::make_shared<SharedState>(limits)) {}

ThreadPool::~ThreadPool() { state_->close(); }

void ThreadPool::submit_job(std::function<void()> job) { state_->submit_job(std::move(job)); }

bool ThreadPool::retry_thread_creation() { return state_->retry_thread_creation(); }

Status ThreadPool::reserve_thread() {
  return state_->reserve_thread() ? Status() : make_pid_limit_error("thread");
}

ThreadPool& get_background_threads() {
  static constexpr ThreadPoolLimits kLimits{.burst_thread_count = 8};
  static auto* threads = new ThreadPool(kLimits);
  // A forked child has none of the threads.
  [[maybe_unused]] static const int result =
      pthread_atfork(nullptr, nullptr, [] { threads = new ThreadPool(kLimits); });
  return *threads;
}

}  // namespace tgfs
