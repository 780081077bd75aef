// Work that must continue while the node server is paused or exiting.
#pragma once

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include "base/common/event_count.h"

namespace tgfs::process {

// Runs `function` in a child process, which no signal to this process or its group stops, and waits for its
// exit. The child shares the memory and the descriptors, and takes over the calling thread's name and
// thread-local variables. It starts with all signals blocked, and gets `parent_death_signal`
// when the calling thread exits.
// Returns 0, or the errno of `clone`.
int run_in_helper_process(absl::FunctionRef<void()> function, int parent_death_signal);

// The only mutex that a helper may take, since SIGKILL can end it at any instruction. That excludes `malloc`.
class HelperMutex {
 public:
  void lock();
  // Has no effect unless the calling thread or its helper holds the mutex.
  void unlock();

 private:
  std::atomic<pthread_t> owner_ = 0;
  EventCount releases_;
};

}  // namespace tgfs::process
