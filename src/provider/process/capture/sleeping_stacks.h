// The stacks of main threads that have not run since their last capture. Such a stack cannot have changed,
// and the scheduler's counters prove that for a tenth of the cost of a capture.
#pragma once

#include "base/common/lru_cache.h"
#include "provider/process/process.h"

namespace tgfs::process {

struct CapturedThread;
using ThreadsPointer = std::shared_ptr<const std::vector<CapturedThread>>;

// Which frames show a Python program.
enum class InterpreterView : uint8_t { kPythonFrames, kNativeFrames };

// Thread-safe.
class SleepingStacks {
 public:
  struct Lookup {
    std::pair<uint64_t, InterpreterView> key;
    std::string counters;    // Empty if they prove nothing.
    ThreadsPointer threads;  // Null if the thread needs a capture.
  };

  Lookup find_stack(const Process& process, InterpreterView view);
  // The capture of `threads` must have begun after `lookup` was made. Then the same counters at a later time
  // show that the thread has not been given a CPU since the capture saw it asleep.
  void store_stack(Lookup lookup, const ThreadsPointer& threads);

 private:
  struct Record {
    bool was_sleeping = false;
    std::string counters;
    ThreadsPointer threads;
  };

  LruCache<std::pair<uint64_t, InterpreterView>, const Record> records_{1024};
};

}  // namespace tgfs::process
