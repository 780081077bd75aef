// The reads of a job's stacks and of its representatives.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// `selection` is a path that ends in a selector.
std::string make_stack_path(const Options& options, std::string selection);

// With kSurveyJobsFlag, the file's survey has the names of all jobs.
Result<client::File> open_stacks(client::Session& session, const Options& options, int survey_flag = 0);

// `options` has been validated, and names a job. `file` is from `open_stacks`.
Result<Report> sample_job(client::Session& session, const Options& options, client::File& file);

// Returns the sampled ranks of `report` that are known to be stopped now.
RangeSet find_stopped_ranks(client::Session& session, const Options& options, Report& report);

// Adds what the output format shows besides stacks: the candidates of ambiguous ranks, the stopped ranks, and
// the representatives of the suspects and of the 1,000 smallest classes.
void complete_report(client::Session& session, const Options& options, client::File& file, Report& report);

}  // namespace tgfs::stacks
