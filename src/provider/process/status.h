// The contents of `status` and `cmdline`.
#pragma once

#include "base/common/lru_cache.h"
#include "provider/process/identity/scanner.h"
#include "provider/process/pinned_thread.h"

namespace tgfs::process {

// Measures CPU usage between reads. Thread-safe.
class CpuUsageTracker {
 public:
  // Returns the percentage of one core that the process used since the previous measurement, or since it
  // started.
  double measure_percent(uint64_t process_key, const ProcessStat& stat);

 private:
  struct Sample {
    double uptime_seconds = 0;
    double cpu_seconds = 0;
    double percent = 0;
  };

  LruCache<uint64_t, const Sample> samples_{4096};  // By the key of a process or thread.
};

Result<std::string> read_status(const Process& process, std::string_view node_name, ProcessScanner& scanner,
                                CpuUsageTracker& cpu_usage);

// The content of `threads/N/status`.
Result<std::string> read_thread_summary(const Process& process, const PinnedThread& thread,
                                        std::string_view node_name, ProcessScanner& scanner,
                                        CpuUsageTracker& cpu_usage);

// Returns the file `name`, which is `cmdline` or `environ`. Waits for an execve that has not yet filled it.
Result<std::string> read_startup_strings(const Process& process, const std::string& name);

// Returns the arguments on one line, separated by spaces.
Result<std::string> read_command_line(const Process& process);

}  // namespace tgfs::process
