// The jobs of a node, as a pure function of the information and of the previous table.
#pragma once

#include "provider/process/identity/job.h"

namespace tgfs::process {

using JobTable = std::map<std::string, Job, std::less<>>;

// By the key of a launcher and the name of its job, the start of its first rank, in ticks. An entry outlasts
// a restart of the ranks. The launcher's own start may be that of a shell which has run an earlier job.
using FirstRankStarts = std::map<std::pair<uint64_t, std::string>, uint64_t>;

JobTable identify_jobs(const ProcessTree& tree, const JobTable& previous, FirstRankStarts& first_starts);

// Resolves a job's name or alias. Returns ENOENT, or ENOTUNIQ for an alias of several jobs.
Result<const Job*> find_job(const JobTable& jobs, std::string_view name);

}  // namespace tgfs::process
