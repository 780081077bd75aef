// Queries of Slurm's job queue.
#pragma once

#include "tgfs/launch/allocation.h"

namespace tgfs {

// Returns an error unless `job` is running. The result's `id` is the plain number that `srun --jobid` takes,
// also for an element of an array.
Result<RunningJob> query_slurm_job(const std::string& job, Duration timeout);

// Returns a state such as `RUNNING`, or ENOENT if Slurm does not know `job`.
Result<std::string> query_job_state(const std::string& job);

// As query_allocation_state.
AllocationState query_slurm_allocation_state(const std::string& job);

// Returns an `env` command without the variables that srun and squeue take as options. Inside a job they
// describe the user's tasks, such as SLURM_GPUS_PER_TASK. Those that locate the cluster or authenticate the
// user remain.
std::vector<std::string> build_unset_command();

}  // namespace tgfs
