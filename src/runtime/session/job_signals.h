// Slurm sends a job's signal (`scancel --signal`, `sbatch --signal`) to every process of every step, also to
// those of tgfs. They must outlive it, or the processes that they stopped would stay stopped.
#pragma once

#include <sys/types.h>

namespace tgfs {

// Whether the process that sent a signal is Slurm's step daemon. Async-signal-safe.
bool is_slurm_step_daemon(pid_t sender);

// Ignores Slurm's copies of each signal that has its default action now. Those of other senders keep it.
void ignore_job_signals();

}  // namespace tgfs
