// A child process that runs one plug-in, so that the plug-in cannot crash or corrupt the daemon.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/common/file_descriptor.h"
#include "filter/plugin/plugin_protocol.h"

namespace tgfs {

class PluginProcess {
 public:
  ~PluginProcess() { stop_process(); }

  Status start_process(const std::string& path);
  // Returns the wait status. Does nothing if no process was started.
  int stop_process();
  bool is_running() const;
  // Blocks until the process replies, ends or exceeds kPluginTimeout.
  Result<PluginReply> send_request(const PluginRequest& request);

 private:
  FileDescriptor socket_;  // Open from start_process to stop_process.
  pid_t pid_ = 0;
  std::string buffer_;  // Reused, so that a request causes no page faults.
};

// Returns the error for a plug-in that ended with `wait_status` during a request.
tl::unexpected<Error> make_termination_error(int wait_status);

}  // namespace tgfs
