// Adapts a plug-in (include/tgfs/filter.h) to the Filter interface.
#pragma once

#include <memory>

#include "filter/filter.h"
#include "filter/plugin/plugin_host.h"

namespace tgfs {

// Does not load the plug-in yet.
std::shared_ptr<Filter> create_plugin_filter(std::shared_ptr<PluginHost> host, FilterSpec spec);

}  // namespace tgfs
