// The jobs of a node, as a pure function of the information and of the previous table.
#pragma once

#include "provider/process/identity/job.h"

namespace tgfs::process {

using JobTable = std::map<std::string, Job, std::less<>>;

JobTable identify_jobs(const ProcessTree& tree, const JobTable& previous);

// Resolves a job's name or alias. Returns ENOENT, or ENOTUNIQ for an alias of several jobs.
Result<const Job*> find_job(const JobTable& jobs, std::string_view name);

}  // namespace tgfs::process
