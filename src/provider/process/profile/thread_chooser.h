// Finds the thread that works while a process's main thread waits on a futex.
#pragma once

#include <map>
#include <random>

#include "base/common/time.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Since the thread's start. Both are 0 after its exit, and `cpu_wait` also without scheduler statistics.
struct ThreadTimes {
  Duration running{};
  Duration cpu_wait{};

  ThreadTimes operator-(const ThreadTimes& other) const {
    return {running - other.running, cpu_wait - other.cpu_wait};
  }
};

ThreadTimes read_thread_times(const Process& process, pid_t thread_id);

struct AwaitedThread {
  pid_t id = 0;
  double cpu_wait_share = 0;  // Of the time in which it was runnable.
};

// CPU times count from the first call.
class ThreadChooser {
 public:
  // Draws a runnable one of the busiest threads. Without any, a dormant thread gives way to the threads in
  // proportion to their CPU time. Returns nothing for `waiting_thread` itself.
  std::optional<AwaitedThread> choose_thread(const Process& process, pid_t waiting_thread, bool is_dormant,
                                             std::minstd_rand& random);
  // Returns the thread that has nearly all of the CPU time, or else the main thread.
  pid_t find_dominant_thread(const Process& process);
  // Returns the threads that have CPU time.
  std::vector<pid_t> list_active_threads(const Process& process);

 private:
  // Does nothing if the previous scan is recent.
  void scan_threads(const Process& process);

  std::optional<std::map<pid_t, ThreadTimes>> first_times_;
  std::vector<std::pair<pid_t, ThreadTimes>> changes_;  // Of the threads with CPU time, the most first.
  TimePoint next_scan_time_;
};

}  // namespace tgfs::process
