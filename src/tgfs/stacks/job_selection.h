// The choice of the job to examine.
#pragma once

#include "client/client.h"

namespace tgfs::stacks {

// Returns `requested_job`, the only step of the Slurm job `requested_job`, or the only job if `requested_job`
// is empty. Otherwise the error lists the jobs.
Result<std::string> select_job(client::Session& session, const std::string& requested_job,
                               bool skips_stragglers = false);

// Returns the job that `select_job` takes if the nodes list `job_names`, or an empty string.
std::string find_listed_job(std::span<const std::string> job_names, const std::string& requested_job);

// Returns the job with the most ranks, or ENOENT.
Result<std::string> select_largest_job(client::Session& session);

// Returns the ID of the Slurm job in which `job` runs, or an empty string if it has none or does not answer.
std::string read_slurm_job(client::Session& session, const std::string& job);

}  // namespace tgfs::stacks
