// The configuration that every daemon has.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/common/daemon_info.h"
#include "filter/factory.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

struct DaemonConfig {
  DaemonIdentity identity;
  std::string join_address;               // The front end's address. Unused by the front end.
  std::shared_ptr<PluginSource> plugins;  // Null allows only the built-in filters.
  std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>();
  Timing timing;
  std::function<void()> on_join;  // Optional. Runs whenever the front end accepts this daemon.
};

}  // namespace tgfs
