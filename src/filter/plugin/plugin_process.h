// A child process that runs one plug-in, so that the plug-in cannot crash or corrupt the daemon.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/common/file_descriptor.h"
#include "filter/plugin/plugin_protocol.h"

namespace tgfs {

FileVersion read_plugin_version(const std::string& path);
tl::unexpected<Error> make_replacement_error();

class PluginProcess {
 public:
  ~PluginProcess() { stop_process(); }

  // Returns EAGAIN if the host has no PID left.
  Status start_process(const std::string& path);
  // Returns the wait status. Does nothing if no process was started.
  int stop_process();
  bool is_running() const;
  // Blocks until the process replies, ends or exceeds kPluginTimeout.
  Result<PluginReply> send_request(const PluginRequest& request);

 private:
  void forward_output();

  // By standard stream. Replaces a regular file, each close of which may wait for its file system.
  std::map<int, FileDescriptor> output_buffers_;
  FileDescriptor socket_;         // Open from start_process to stop_process.
  FileDescriptor lifetime_pipe_;  // Closing it kills the process, also when the daemon is killed.
  pid_t pid_ = 0;
  std::string buffer_;  // Reused, so that a request causes no page faults.
};

}  // namespace tgfs
