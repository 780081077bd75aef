// The plug-ins in one directory.
#pragma once

#include <memory>
#include <string>

#include "filter/factory.h"

namespace tgfs {

// The filter NAME is the file `directory`/NAME.so. Each runs in child processes of the caller.
std::shared_ptr<PluginSource> create_plugin_directory(std::string directory);
// Returns EINVAL if a built-in filter would hide a plug-in of `directory`.
Status check_plugin_names(const std::string& directory);

}  // namespace tgfs
