// Finds out whether another process can end a thread's wait or loop through shared memory.
#pragma once

#include "provider/process/capture/remote_memory.h"
#include "provider/process/evidence/thread_tracker.h"

namespace tgfs::process {

// Serves one read of one process. The arguments outlive it.
class SharedMemoryScanner {
 public:
  SharedMemoryScanner(const Process& process, RemoteMemory& memory) : process_(process), memory_(memory) {}

  // Whether the thread sleeps on a semaphore, barrier or condition variable that processes share.
  bool has_shared_wait(const ThreadSample& sample);
  // Whether a register, the stack or a global variable of the program's frames has an address in shared
  // memory. An interpreter keeps its addresses on the heap, so it may reach any. `samples` are of one thread.
  bool can_reach_shared_memory(std::span<const ThreadSample> samples);

 private:
  const RangeSet& get_shared_addresses();

  const Process& process_;
  RemoteMemory& memory_;
  std::optional<RangeSet> shared_addresses_;
};

}  // namespace tgfs::process
