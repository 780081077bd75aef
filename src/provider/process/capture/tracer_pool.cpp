#include "provider/process/capture/tracer_pool.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/common/event_count.h"
#include "base/common/thread_pool.h"
#include "provider/process/helper_process.h"
#include "provider/process/process.h"

namespace tgfs::process {
namespace {

// One for each worker of a pass. Each takes two PIDs.
constexpr size_t kMaxSpareCount = 6;
constexpr Duration kSpareLifetime = std::chrono::minutes(1);

// A tracer that was started before its job.
struct SpareTracer {
  // For the tracer, which has nothing to complete until then, and so can die with the node server.
  void wait_and_run_job(pid_t server_pid) {
    sigset_t signals{};
    sigaddset(&signals, SIGTERM);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != server_pid) return;
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    const TimePoint deadline = Clock::now() + kSpareLifetime;
    while (assignments.get_count() == 0) {
      if (Clock::now() >= deadline) return;
      assignments.wait_for_event(0, deadline);
    }
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
    has_started_job = true;
    job->run_in_tracer();
  }

  std::shared_ptr<TracerJob> job;  // Set once, with the pool's mutex and before the event.
  EventCount assignments;
  std::atomic<bool> has_started_job = false;
};

class TracerPool {
 public:
  static TracerPool& get_instance() {
    static auto* const pool = new TracerPool();  // The exit of this process does not wait for a tracer.
    return *pool;
  }

  void submit_job(std::shared_ptr<TracerJob> job) {
    std::unique_lock lock(mutex_);
    if (spares_.empty()) {
      lock.unlock();
      return parent_threads.submit_job(
          [this, job = std::move(job)]() mutable { run_tracers(std::move(job)); });
    }
    const std::shared_ptr<SpareTracer> spare = std::move(spares_.back());
    spares_.pop_back();
    spare->job = std::move(job);
    lock.unlock();
    spare->assignments.add_event();
  }

  ThreadPool parent_threads{{.burst_thread_count = SIZE_MAX, .max_thread_count = SIZE_MAX}};

 private:
  void run_tracers(std::shared_ptr<TracerJob> job) {
    [[maybe_unused]] thread_local const int name_result = prctl(PR_SET_NAME, kTracerThreadName);
    for (bool has_run = false; job;) {
      job->finish_job(has_run ? 0 : run_in_helper_process([&] { job->run_in_tracer(); }, kParentDeathSignal));
      job.reset();
      const auto spare = std::make_shared<SpareTracer>();
      std::unique_lock lock(mutex_);
      if (spares_.size() == kMaxSpareCount) return;
      spares_.push_back(spare);
      lock.unlock();
      run_in_helper_process([&, server_pid = getpid()] { spare->wait_and_run_job(server_pid); },
                            kParentDeathSignal);
      lock.lock();
      std::erase(spares_, spare);
      job = std::move(spare->job);
      has_run = spare->has_started_job;
    }
  }

  std::mutex mutex_;
  std::vector<std::shared_ptr<SpareTracer>> spares_;  // Without a job.
};

}  // namespace

void submit_tracer_job(std::shared_ptr<TracerJob> job) {
  TracerPool::get_instance().submit_job(std::move(job));
}

void retry_tracer_creation() { TracerPool::get_instance().parent_threads.retry_thread_creation(); }

}  // namespace tgfs::process
