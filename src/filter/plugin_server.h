// The main loop of a plug-in process.
#pragma once

#include <string>

namespace tgfs {

// Loads the plug-in at `path`, and answers the requests on `socket` until the daemon closes it.
void serve_plugin(const std::string& path, int socket) noexcept;

}  // namespace tgfs
