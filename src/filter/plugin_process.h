// The child process in which a daemon runs one plug-in, so that the plug-in cannot crash or corrupt the
// daemon.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/file_descriptor.h"
#include "common/time.h"
#include "filter/plugin_protocol.h"

namespace tgfs {

class PluginProcess {
 public:
  explicit PluginProcess(std::string path) : path_(std::move(path)) {}
  ~PluginProcess() { stop_process(); }

  // Starts the process if it is not running, and blocks until it replies, ends or exceeds kPluginTimeout.
  Result<PluginReply> send_request(const PluginRequest& request);
  // Ends the process once calls of this function have seen no request for a while.
  void stop_if_idle(TimePoint now);

 private:
  Status start_process();
  // Returns the wait status.
  int stop_process();

  std::string path_;
  FileDescriptor socket_;  // Open while the process runs.
  pid_t pid_ = 0;
  std::string buffer_;  // Reused, so that a request causes no page faults.
  std::optional<TimePoint> idle_since_;
};

}  // namespace tgfs
