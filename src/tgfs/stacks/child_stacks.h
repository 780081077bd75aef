// The stacks of the ranks' descendants.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/sample_merger.h"

namespace tgfs::stacks {

// Reads the descendants once, and adds a class for each of their stacks below the main thread's stack of
// their rank. Makes `report` partial if one has no stack.
Status add_child_stacks(client::Session& session, const Options& options, const SampleMerger& merger,
                        Report& report);

}  // namespace tgfs::stacks
