// A plug-in that is loaded into the calling process. Nothing here guards against its faults.
#pragma once

#include <tgfs/filter.h>

#include <memory>
#include <string>

#include "filter/plugin/plugin_protocol.h"

namespace tgfs {

class PluginLibrary {
 public:
  // If the file at `path` does not load, every reply has that error.
  explicit PluginLibrary(const std::string& path);

  PluginReply handle_request(const PluginRequest& request) const;

 private:
  std::unique_ptr<void, int (*)(void*)> handle_;
  Result<const tgfs_filter*> plugin_;
};

}  // namespace tgfs
