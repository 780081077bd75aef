// The output of a service or a vendor's code, which can block forever once a GPU has failed.
#pragma once

#include <csignal>
#include <functional>
#include <memory>
#include <mutex>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs::gpu {

// Appends to `output` until the end of the stream. Returns ETIMEDOUT at `deadline`, and EFBIG after 64 MiB.
Status read_until_end(int descriptor, TimePoint deadline, std::string& output);

// Runs one child process at a time. Thread-safe.
class HelperRunner {
 public:
  // `name` is for messages. A child gets `end_signal` at its deadline, and SIGKILL 30 s later.
  HelperRunner(std::string name, int end_signal) : name_(std::move(name)), end_signal_(end_signal) {}

  // Runs `run_child` in a child, and appends its standard output and error to `output`. Returns EBUSY while
  // an earlier child has not exited, so that a blocked driver holds only one process.
  Status run_helper(const std::function<void()>& run_child, TimePoint deadline, std::string& output);

 private:
  const std::string name_;
  const int end_signal_;
  std::timed_mutex mutex_;
  std::weak_ptr<void> late_child_;  // Its reaper holds it.
};

}  // namespace tgfs::gpu
