// The helper processes that trace threads.
#pragma once

#include <csignal>
#include <memory>

namespace tgfs::process {

// A tracer gets this signal, which it blocks, when the node server dies.
inline constexpr int kParentDeathSignal = SIGPWR;

class TracerJob {
 public:
  virtual ~TracerJob() = default;

  // Runs in a process of its own, whose exit detaches all threads. See run_in_helper_process.
  virtual void run_in_tracer() = 0;
  // Follows that exit, on a thread of the node server. `error_code` is the errno of `clone`, or 0.
  virtual void finish_job(int error_code) = 0;
};

// Does not wait. A new process can wait for milliseconds on busy cores, so each tracer leaves a successor,
// which sleeps until the next job.
void submit_tracer_job(std::shared_ptr<TracerJob> job);
// As ThreadPool::retry_thread_creation.
void retry_tracer_creation();

}  // namespace tgfs::process
