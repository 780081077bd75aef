// Measures the work of a rank's helpers: its other threads and its descendants, such as data loaders.
#pragma once

#include <set>

#include "provider/process/profile/thread_chooser.h"

namespace tgfs::process {

struct HelperObservation {
  // Since the previous observation: the CPU time of the rank and its descendants, and an estimate of the time
  // in which helpers slept or waited for I/O.
  Duration work_time{};
  // The time in sleeps below 1 s, multiplied by log2(1 + the sleep's length in ms). It distinguishes helpers
  // that are never idle, but sleep for different lengths or work instead.
  Duration weighted_sleep_time{};
  bool is_awaited = false;  // The sampled thread is idle, while a helper is not.
};

class HelperObserver {
 public:
  // `time` is that since the previous call. `thread_id` is the sampled thread, which is no helper.
  HelperObservation observe_helpers(const ProcessPointer& process, pid_t thread_id, bool is_running,
                                    Duration time, std::minstd_rand& random);

 private:
  struct ObservedProcess {
    ProcessPointer process;
    std::optional<Duration> cpu_time;
    ThreadChooser threads;
  };

  void find_helpers(const ProcessPointer& process);

  const TimePoint start_time_ = Clock::now();
  TimePoint next_search_time_;
  std::map<pid_t, ObservedProcess> processes_;
  std::vector<std::pair<ProcessPointer, pid_t>> threads_;  // Those that have run during the profile.
  std::set<pid_t> thread_ids_;                             // Of the rank itself, at the latest search.
  bool creates_threads_ = false;  // Its helpers may not last from one search to the next.
};

}  // namespace tgfs::process
