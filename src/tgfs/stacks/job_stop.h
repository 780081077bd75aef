// The stop of a job for a snapshot.
#pragma once

#include "client/client.h"
#include "tgfs/stacks/cleanup_process.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// Holds a stop lease on the selected ranks during `take_snapshot`, and releases it even if this process is
// killed. Returns whether all of them stayed stopped and were released, and prints the others. Appends the
// ranks that may have run meanwhile to `unconfirmed_sets`.
Result<bool> run_with_job_stopped(client::Session& session, const std::string& session_directory,
                                  const Options& options, const std::function<void()>& take_snapshot,
                                  std::vector<std::string>& unconfirmed_sets);

}  // namespace tgfs::stacks
