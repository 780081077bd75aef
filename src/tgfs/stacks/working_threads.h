// Ranks whose main thread only runs an event loop, as the workers of Ray do.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Whether `report` has the default view of one sample, and a stack that ends in the wait of an event loop.
// With several samples, the diagnosis follows the working threads.
bool needs_working_threads(const Options& options, const Report& report);

// Extends each such stack by `[working thread]` and the first other thread that has frames of the program.
// The stack stays as it is for a rank without one, or without a response.
void append_working_threads(client::Session& session, const Options& options, Report& report);

}  // namespace tgfs::stacks
