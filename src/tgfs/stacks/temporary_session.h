// A session that lasts for one run of the tool.
#pragma once

#include <vector>

#include "tgfs/stacks/cleanup_process.h"

namespace tgfs::stacks {

struct TemporarySession {
  std::string directory;
  std::unique_ptr<CleanupProcess> cleanup;  // Runs `tgfs down` and removes `directory`.
};

// Runs `tgfs up` with `launch_arguments` on a new directory.
Result<TemporarySession> start_temporary_session(std::vector<std::string> launch_arguments);

}  // namespace tgfs::stacks
