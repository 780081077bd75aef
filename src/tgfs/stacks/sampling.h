// The reads of a job's stacks and of its representatives.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// `options` has been validated, and names a job.
Result<Report> sample_job(client::Session& session, const Options& options);

// Returns the sampled ranks of `report` that are known to be stopped now.
RangeSet find_stopped_ranks(client::Session& session, const Options& options, Report& report);

// Sets the representatives of the 1,000 smallest classes. A class keeps none if its lowest rank does not
// answer.
void find_representatives(client::Session& session, const Options& options, Report& report);

}  // namespace tgfs::stacks
