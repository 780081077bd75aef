// Decides where a daemon runs one plug-in, and for how long it stays loaded.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/common/time.h"
#include "filter/factory.h"
#include "filter/plugin/plugin_library.h"
#include "filter/plugin/plugin_process.h"

namespace tgfs {

class PluginHost {
 public:
  PluginHost(std::string path, PluginIsolation isolation) : path_(std::move(path)), isolation_(isolation) {}
  ~PluginHost() { unload_plugin(); }

  // Loads the plug-in if necessary, and blocks until it replies or fails.
  Result<PluginReply> send_request(const PluginRequest& request);
  // Unloads the plug-in once calls of this function have seen no request for a while.
  void stop_if_idle(TimePoint now);

 private:
  Result<PluginReply> dispatch_request(const PluginRequest& request);
  Result<PluginReply> call_library(const PluginRequest& request);
  void unload_plugin();

  std::string path_;
  PluginIsolation isolation_;
  PluginProcess process_;
  std::unique_ptr<PluginLibrary> library_;  // Set while the plug-in is loaded into this process instead.
  FileDescriptor private_copy_;
  std::optional<TimePoint> idle_since_;
};

}  // namespace tgfs
