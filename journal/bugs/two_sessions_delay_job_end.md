# Two sessions delay job end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With two sessions on one Slurm job, the completed job holds its nodes for `KillWait`.

**Cause.** `tgfs/launch/job_end.cpp` counts another `tgfs` step as a step of the job.

**Fix.** The agent ignores each step whose task is a `tgfs agent`. Where slurmstepd is hidden, it takes the steps from
the environment of the user's processes that have a hidden parent.

**Test.** `tests/cases/launch/two_sessions_delay_job_end.sh`.
