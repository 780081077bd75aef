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
  std::string join_relay_address;         // Optional. The relay through which the first join goes.
  std::shared_ptr<PluginSource> plugins;  // Null allows only the built-in filters.
  std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>();
  Timing timing;
  // Optional. Runs once, at the admission and before any request. `replaced_incarnation` may be 0.
  std::function<void(uint64_t replaced_incarnation)> on_join;
  // Optional. Gets each refusal after which the daemon joins again.
  std::function<void(const Error& refusal)> on_temporary_refusal;
};

}  // namespace tgfs
