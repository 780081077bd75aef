// The child processes that run one plug-in for a daemon: one for each concurrent request.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/common/blocking_calls.h"
#include "base/common/file_version.h"
#include "base/common/time.h"
#include "filter/plugin/plugin_process.h"

namespace tgfs {

// Thread-safe.
class PluginHost {
 public:
  explicit PluginHost(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }
  // Starts a process if none is idle, and blocks until it replies or fails.
  Result<PluginReply> send_request(const PluginRequest& request);
  // The builds that this host's file has had before the current one, oldest first.
  std::vector<PluginBuild> list_replaced_builds() const;
  // Ends the idle processes once calls of this function have seen no request for a while.
  void stop_if_idle(TimePoint now);

 private:
  std::unique_ptr<PluginProcess> take_process();

  std::string path_;
  BlockingCalls<std::string, FileVersion> version_reads_;
  mutable std::mutex mutex_;  // Never held during a request.
  std::vector<std::unique_ptr<PluginProcess>> idle_processes_;
  FileVersion version_;  // Of the file that the idle processes have loaded.
  PluginBuild build_;    // Of that file.
  std::vector<PluginBuild> replaced_builds_;
  std::optional<TimePoint> idle_since_;
};

}  // namespace tgfs
