// Runs the independent parts of one computation on several cores.
#pragma once

#include <cstddef>
#include <functional>

namespace tgfs {

// Must not block or throw.
using ParallelTask = std::function<void(size_t index)>;
// Calls `task` for each index below `count`, in any order, and returns after the last call.
using ParallelRunner = void (*)(size_t count, const ParallelTask& task);

inline void run_serially(size_t count, const ParallelTask& task) {
  for (size_t index = 0; index < count; ++index) task(index);
}

// Thread-safe. The caller takes part, so it never waits for a thread to start.
void run_in_parallel(size_t count, const ParallelTask& task);

}  // namespace tgfs
