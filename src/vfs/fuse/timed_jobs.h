// Blocking work for which a request waits only until a timeout.
#pragma once

#include <map>
#include <mutex>

#include "runtime/transport/worker_pool.h"

namespace tgfs::fuse {

// A value that a worker thread fills in steps, and that the event loop may take at any time.
template <typename Value>
class SharedValue {
 public:
  void update_value(const std::function<void(Value&)>& update) {
    const std::scoped_lock lock(mutex_);
    update(value_);
  }
  Value copy_value() {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

 private:
  std::mutex mutex_;
  Value value_{};
};

// Destruction drops the callbacks.
class TimedJobs {
 public:
  explicit TimedJobs(EventLoop& loop)
      : workers_(loop), timer_(loop.create_timer([this] { expire_jobs(); })) {}

  // Runs `work` on a worker thread. Calls `on_done` once, when `work` has ended or after `timeout`.
  void run_job(std::function<void()> work, Duration timeout, std::function<void()> on_done);
  // Calls `on_done` once, when the result is called or after `timeout`.
  std::function<void()> add_timeout(Duration timeout, std::function<void()> on_done);
  // Whether a job could start now.
  bool reserve_thread() { return workers_.reserve_thread().has_value(); }

 private:
  using Key = std::pair<TimePoint, uint64_t>;  // The deadline and a serial number.

  void finish_job(Key key);
  void expire_jobs();

  WorkerPool workers_;
  std::unique_ptr<Timer> timer_;
  std::map<Key, std::function<void()>> callbacks_;
  uint64_t job_count_ = 0;
  const std::shared_ptr<TimedJobs*> self_ =
      std::make_shared<TimedJobs*>(this);  // A posted completion can outlive this object.
};

}  // namespace tgfs::fuse
