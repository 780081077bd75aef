// Which of a thread's written bytes went to regular files, whose writes no interrupt shortens.
#pragma once

#include <map>
#include <mutex>

#include "provider/process/process.h"

namespace tgfs::process {

// A pending signal ends a write to a terminal after each part of this size.
inline constexpr int64_t kTerminalChunkBytes = 2048;

// From /proc/PID/task/TID/io.
struct IoCounters {
  int64_t read_byte_count = 0;
  int64_t written_byte_count = 0;
  int64_t write_call_count = 0;
  int64_t dirtied_byte_count = 0;  // Of whole pages of files.
  // The parts of `written_byte_count` that a FileWriteCounter has not attributed to any regular file, and not
  // with certainty to one with uninterruptible writes.
  int64_t channel_byte_count = 0;
  int64_t interruptible_byte_count = 0;
};

// Serves one thread, and compares its counters with the offsets of its process's files. Thread-safe.
class FileWriteCounter {
 public:
  IoCounters read_counters(const Process& process, pid_t thread_id);

 private:
  struct Growth {
    int64_t byte_count = 0;
    int64_t uninterruptible_byte_count = 0;
    bool has_other_output = false;  // A blocking descriptor whose writes may be interruptible.
  };

  Growth update_offsets(const Process& process);
  bool has_uninterruptible_writes(const Process& process, uint64_t mount_id);

  std::mutex mutex_;
  std::map<std::string, int64_t> offsets_;  // The largest of each file, by link.
  std::map<uint64_t, bool> mounts_;         // Results of has_uninterruptible_writes.
  int64_t update_byte_count_ = 0;  // The thread's written bytes before the last update of `offsets_`.
  // The dirtied bytes that `file_byte_count_` and `uninterruptible_byte_count_` have used up.
  int64_t file_dirty_byte_count_ = 0;
  int64_t used_dirty_byte_count_ = 0;
  int64_t channel_byte_count_ = 0;
  int64_t interruptible_byte_count_ = 0;
  int64_t file_byte_count_ = 0;
  int64_t uninterruptible_byte_count_ = 0;
};

}  // namespace tgfs::process
