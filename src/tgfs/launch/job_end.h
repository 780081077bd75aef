// Tells the end of a Slurm job from a SIGTERM that is only meant for its program.
#pragma once

#include <string>

namespace tgfs {

// For a task of a step. Reaps its children, and returns false after the last. Returns true earlier if the job
// has ended on this node, whose allocation the task would otherwise hold until Slurm's KillWait expires.
bool wait_for_children_or_job_end();

// If this agent's parent is the shell of a Flux job, leaves a process that ends the session `tag` on this
// host when that shell exits. A job keeps its nodes while a descendant of its shell runs.
void end_session_with_flux_shell(const std::string& tag);

}  // namespace tgfs
