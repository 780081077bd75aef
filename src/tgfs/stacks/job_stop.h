// The stop of a job for a snapshot.
#pragma once

#include "client/client.h"
#include "tgfs/stacks/cleanup_process.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// Stops the selected ranks that are running, calls `take_snapshot`, and resumes those ranks, even if this
// process is killed. Returns whether all of them stopped and resumed, and prints those that did not.
Result<bool> run_with_job_stopped(client::Session& session, const std::string& session_directory,
                                  const Options& options, const std::function<void()>& take_snapshot);

}  // namespace tgfs::stacks
