// A daemon's log: the latest lines in memory, and a copy on standard error, which may be a rotated file.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs {

// The most that a log keeps in memory, and the size at which its file becomes `FILE.1`.
inline constexpr size_t kMaxLogBytes = size_t{4} << 20;
// How long an exit waits for the file.
inline constexpr Duration kLogFlushTimeout = std::chrono::seconds(1);

// Returns one line with the time, `daemon_name`, the PID and `message`.
std::string format_log_line(std::string_view daemon_name, std::string_view message);

Result<FileDescriptor> open_log_file(const std::string& path);

// Only a thread of its own writes the copy, so a hung file system or a full pipe delays nothing else. That
// thread exists only while events arrive.
class DaemonLog final : public EventLog {
 public:
  // Returns the log that log_event uses from now on. It is never destroyed.
  static DaemonLog& install(std::string daemon_name);

  void append_event(std::string_view message) override;
  std::string get_text() override;

  // Starts the copy, from the first line. `path` names standard error if that is a file to rotate.
  void start_output(std::string path);
  bool has_output();
  // Returns when the copy is complete, or after `timeout`.
  void flush_output(Duration timeout);

 private:
  explicit DaemonLog(std::string daemon_name) : daemon_name_(std::move(daemon_name)) {}

  void start_writer();
  void run_writer();

  const std::string daemon_name_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::string text_;
  size_t unwritten_size_ = 0;  // Of the end of `text_`. Larger than `text_` if lines were dropped unwritten.
  std::optional<std::string> output_path_;
  bool has_writer_ = false;
  bool is_flushing_ = false;
};

}  // namespace tgfs
