// Runs the calls of filters that must stay off the event loop: all of a plug-in, and those on large inputs.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/common/environment.h"

namespace tgfs {

// How long past the nodes' deadline a job may wait for its turn. The front end waits no longer.
inline constexpr Duration kMaxFilterJobWait = std::chrono::seconds(1);

// Each filter name has its own queue, so a slow plug-in delays only the reads that name it.
class FilterJobs {
 public:
  // Bounds the threads, and the processes of a plug-in.
  static constexpr size_t kMaxRunningJobsPerFilter = 4;

  // `on_job_done` runs after the callback of each job that ran on a worker thread.
  explicit FilterJobs(
      Environment& environment, std::function<void()> on_job_done = [] {})
      : environment_(environment), on_job_done_(std::move(on_job_done)) {}

  // Runs `work` on a worker thread, and passes its result to `on_done` on the state machine's thread. The
  // result is ETIMEDOUT if the job is still queued at `deadline`, and EAGAIN, before this call returns, if no
  // thread can start.
  template <typename Value>
  void run_job(const std::string& filter_name, TimePoint deadline, std::function<Result<Value>()> work,
               std::function<void(Result<Value>)> on_done) {
    auto result = std::make_shared<Result<Value>>();
    submit_job(filter_name, {deadline, [result, work = std::move(work)] { *result = work(); },
                             [result, on_done = std::move(on_done)](const Status& status) {
                               on_done(status ? std::move(*result) : forward_error(status));
                             }});
  }

 private:
  struct Job {
    TimePoint deadline;
    std::function<void()> work;
    std::function<void(const Status& start_status)> on_done;
  };

  struct Queue {
    size_t running_count = 0;
    std::deque<Job> waiting;
  };

  void submit_job(const std::string& filter_name, Job job);
  void start_job(const std::string& filter_name, Job job);
  void start_next_job(const std::string& filter_name);

  Environment& environment_;
  std::function<void()> on_job_done_;
  std::map<std::string, Queue> queues_;  // Each has a running job.
};

}  // namespace tgfs
