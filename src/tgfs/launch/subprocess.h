// A child process whose output is read line by line without blocking.
#pragma once

#include <sys/types.h>

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/error.h"
#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs {

std::string quote_for_shell(std::string_view word);
// Returns the arguments that run the shell command line `command`, followed by the words `arguments`.
std::vector<std::string> build_shell_arguments(const std::string& command,
                                               std::vector<std::string> arguments);

struct SubprocessOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in $PATH.
  std::string environment_variable;    // An optional `NAME=VALUE` that is added to the environment.
  // Receives the output instead of a pipe, for a process that goes on writing after the caller has exited.
  std::string log_file;
  bool is_persistent = false;  // The destructor leaves the process running.
};

// The process runs in its own process session, and inherits no descriptor, terminal or signal disposition.
class Subprocess {
 public:
  static Result<std::unique_ptr<Subprocess>> start(const SubprocessOptions& options);
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  pid_t get_pid() const { return pid_; }
  // Queues `data` for standard input. `read_lines` sends what does not fit at once.
  void send_input(Bytes data);
  void send_input(std::string_view data) { send_input(make_bytes(std::string(data))); }
  // The time at which standard input last accepted bytes.
  TimePoint get_input_time() const { return input_time_; }
  void set_persistent(bool is_persistent) { is_persistent_ = is_persistent; }
  // Returns the new lines of standard output and standard error, without surrounding whitespace.
  std::vector<std::string> read_lines();
  // Whether `read_lines` has returned the last line.
  bool is_finished() const { return is_finished_; }

  // Passes lines to `on_line` until it returns true, the output ends or `deadline` passes. Returns an error
  // only after an interruption.
  Status read_lines_until(TimePoint deadline, const std::function<bool(const std::string&)>& on_line);

  // Returns when one of `processes` may have output or accept queued input, or after a few milliseconds.
  static void wait_for_output(std::span<const Subprocess* const> processes);

 private:
  Subprocess() = default;
  Result<FileDescriptor> open_output(const std::string& log_file);
  void flush_input();

  pid_t pid_ = 0;
  bool is_persistent_ = false;
  bool has_log_file_ = false;
  bool is_finished_ = false;
  FileDescriptor input_;
  FileDescriptor output_;
  std::deque<Bytes> unsent_input_;
  TimePoint input_time_;
  std::string partial_line_;
};

}  // namespace tgfs
