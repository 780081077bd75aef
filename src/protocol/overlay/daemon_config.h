// The configuration that every daemon has.
#pragma once

#include <functional>
#include <string>

#include "base/common/daemon_info.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

struct DaemonConfig {
  DaemonIdentity identity;
  std::string join_address;  // The front end's address. Unused by the front end.
  std::string plugin_directory;
  Timing timing;
  std::function<void()> on_join;  // Optional. Runs whenever the front end accepts this daemon.
};

}  // namespace tgfs
