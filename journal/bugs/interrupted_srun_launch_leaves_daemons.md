# Interrupted srun launch leaves daemons

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** An interrupted `up --slurm-job` leaves node servers running outside the step.

**Cause.** `tgfs/launch/session_stop.cpp` skips hosts that have not joined; `tgfs/launch/agent.cpp` relies on Slurm's
SIGKILL.

**Fix.** After an unfinished launch, the cleanup first ends the step, and then runs an agent on every host. Cost: up to
5 s if a host is dead.

**Test.** `tests/cases/launch/interrupted_srun_launch_leaves_daemons.sh`.
