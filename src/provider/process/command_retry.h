// Repeats the `ctl` commands that fail for a lack of descriptors.
#pragma once

#include "provider/process/capture/target.h"

namespace tgfs::process {

// Closes the descriptors that reads have cached.
void close_cached_files(ModuleCache& modules);

// Thread-safe.
class CommandRetrier {
 public:
  // Calls `command`, which must have no effect if it returns EMFILE. Closes the descriptors that reads have
  // cached before each further call. With `awaits_reads`, also waits for those of running reads.
  Status run_command(ModuleCache& modules, bool awaits_reads, absl::FunctionRef<Status()> command);

 private:
  // Of first attempts.
  std::atomic<uint64_t> started_count_ = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  std::atomic<int> running_retry_count_ = 0;
};

}  // namespace tgfs::process
