// Tells the end of a Slurm job from a SIGTERM that is only meant for its program.
#pragma once

namespace tgfs {

// For a task of a step. Reaps its children, and returns false after the last. Returns true earlier if the job
// has ended on this node, whose allocation the task would otherwise hold until Slurm's KillWait expires.
bool wait_for_children_or_job_end();

}  // namespace tgfs
