# Down on suspended job leaves daemons

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After `down` on a suspended Slurm job, its node servers stay stopped beyond the job's end.

**Cause.** `tgfs/launch/session_stop.cpp` cancels the step although its stop request could not run.

**Fix.** `down` asks squeue, and leaves the step of a suspended job running. `tgfs-down` ends the daemons when the job
continues, and the step ends with them.

**Test.** `tests/cases/recovery/down_on_suspended_job_leaves_daemons.sh`.
