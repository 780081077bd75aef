// One thread of a pinned process.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// Holds no descriptor. A later thread with the same ID has a later start time.
struct PinnedThread {
  pid_t id = 0;
  uint32_t index = 0;                   // In Process::list_threads.
  uint64_t listing_ticks = UINT64_MAX;  // When the thread had `id`, on the clock of ProcessStat::start_ticks.
};

inline PinnedThread get_main_thread(const Process& process) { return {process.get_pid()}; }

Result<std::vector<PinnedThread>> pin_threads(const Process& process);

// Returns ESRCH if `thread` has exited. A success proves that `thread.id` has named it since it was pinned.
Result<ProcessStat> read_thread_stat(const Process& process, const PinnedThread& thread);
// The same without the content. Always succeeds for the main thread, whose ID no later thread gets.
Status check_thread(const Process& process, const PinnedThread& thread);

}  // namespace tgfs::process
