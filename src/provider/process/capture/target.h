// What a node server keeps about processes between reads.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "base/common/lru_cache.h"
#include "provider/process/capture/code_layout.h"
#include "provider/process/capture/user_mode_timer.h"
#include "provider/python/discovery.h"

namespace tgfs::process {

class CachedStack;

// Which frames show a Python program.
enum class InterpreterView : uint8_t { kPythonFrames, kNativeFrames };

// The stack of a thread that was asleep.
struct SleepingStack {
  SchedulerCounters counters;  // From before the capture.
  std::shared_ptr<CachedStack> cache;
};

struct ThreadRecord {
  // Hints from the last capture. A wrong one costs only time.
  std::atomic<bool> was_running = false;
  std::atomic<bool> was_sampled = false;
  std::atomic<int> sampled_cpu = -1;
  std::atomic<uint64_t> stack_end = 0;           // Of the bytes that unwinding has read.
  std::atomic<size_t> exceeded_sample_size = 0;  // Of a sample that lacked some of them, or 0.

  // The thread has slept in rt_sigtimedwait, and so gets no signal. The call unblocks its signals until the
  // woken thread runs, so SigBlk would offer a signal that the next call accepts.
  std::atomic<bool> uses_signal_wait = false;
  TimerSlot timer;
  PolledFile counters_file;  // Of read_scheduler_counters.
  // Of `may_interrupt`: the last count of sleeps, and the CPU time when it was first seen.
  std::atomic<uint64_t> sleep_count = UINT64_MAX;
  std::atomic<Duration> awake_cpu_time;
  std::atomic<uint64_t> stopped_run_count = 0;  // During the last stop with bystanders.
  // A thread that blocks the timer's signal could accept it through `sigwait` or a signalfd.
  std::atomic<uint64_t> ever_blocked_signals = 0;
  std::atomic<uint64_t> mask_observation_count = 0;

  std::mutex mutex;                              // Guards the members below.
  std::vector<Range> python_ranges;              // Those that held its Python frames in the last snapshot.
  std::array<SleepingStack, 2> sleeping_stacks;  // By InterpreterView.
};

struct CaptureTarget {
  explicit CaptureTarget(ProcessPointer pinned_process) : process(std::move(pinned_process)) {}

  std::shared_ptr<ThreadRecord> get_thread_record(pid_t thread_id);
  // As Process::list_threads. Removes the records of all other threads.
  Result<std::vector<pid_t>> list_threads();

  void release_idle_timers(TimePoint now);

  const ProcessPointer process;
  std::array<std::atomic<Duration>, 2> read_times{};  // Of a read's steps, by ThreadSelection. 0 if unknown.

  std::mutex mutex;  // Guards the members below. Never held during a call that can block.
  std::shared_ptr<CodeLayout> layout;
  std::map<pid_t, std::shared_ptr<ThreadRecord>> threads;
};

// Thread-safe.
class ModuleCache {
 public:
  // Does not block.
  std::shared_ptr<CaptureTarget> get_target(const Process& process);
  // Removes the targets that have exited, and idle timers.
  void release_unused_descriptors(TimePoint now);
  void remove_all_targets();

  LruCache<Digest, unwind::CodeFile> files{1024};  // By identity.
  // By device, inode number and path.
  BlockingCalls<std::pair<std::pair<uint64_t, uint64_t>, std::string>, InodePointer> inode_lookups;
  // The latest first ThreadRecord::python_ranges, by CodeLayout::fork_family and whether of a main thread. A
  // pool's threads and forked workers run the same code objects.
  LruCache<std::pair<uint64_t, bool>, const std::vector<Range>> python_ranges{256};
  // The latest first CodeLayout::mappings, by CodeLayout::fork_family. Empty without PROCMAP_QUERY.
  LruCache<uint64_t, const std::vector<Mapping>> code_mappings{32};
  python::InstallationFinder python_installations;

 private:
  std::mutex removal_mutex_;  // Makes remove_all_targets wait for the closes of a concurrent call.
  // By process key. Each keeps about 8 descriptors.
  LruCache<uint64_t, CaptureTarget> targets_{std::clamp<size_t>(sysconf(_SC_OPEN_MAX) / 32, 1, 1024)};
};

}  // namespace tgfs::process
