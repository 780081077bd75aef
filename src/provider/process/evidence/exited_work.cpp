#include "provider/process/evidence/exited_work.h"

#include <algorithm>
#include <ctime>

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

// Returns nothing if the time of a thread is unknown, or known only in ticks.
std::optional<std::chrono::nanoseconds> sum_thread_cpu_times(const Process& process) {
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return std::nullopt;
  std::chrono::nanoseconds sum{};
  for (const pid_t thread_id : *thread_ids) {
    const SchedulerCounters counters = read_scheduler_counters(process, thread_id);
    if (counters.run_count == 0) return std::nullopt;
    sum += counters.cpu_time;
  }
  return sum;
}

}  // namespace

void ExitedWorkDetector::add_round(const Process& process) {
  if (has_exited_work_) return;
  if (const auto stat = process.read_stat()) {
    has_exited_work_ = stat->child_page_fault_count > child_page_fault_count_;
    child_page_fault_count_ = stat->child_page_fault_count;
  }
  // Live threads may run meanwhile, so two sums bound their part of the total.
  const auto min_live_time = sum_thread_cpu_times(process);
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process.get_pid(), &clock) != 0 || clock_gettime(clock, &time) != 0) return;
  const auto max_live_time = sum_thread_cpu_times(process);
  if (!min_live_time || !max_live_time) return;
  const auto total_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  has_exited_work_ |= total_time - *max_live_time > max_exited_cpu_time_;
  max_exited_cpu_time_ = std::min(max_exited_cpu_time_, total_time - *min_live_time);
}

}  // namespace tgfs::process
