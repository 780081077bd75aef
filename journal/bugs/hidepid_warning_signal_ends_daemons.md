# Hidepid warning signal ends daemons

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `hidepid=2`, SIGCONT and SIGTERM end the daemons although the job keeps running.

**Cause.** `tgfs/launch/job_end.cpp` searches the process table for root's slurmstepd, which is invisible.

**Fix.** The agent ignores each step whose task is a `tgfs agent`. Where slurmstepd is hidden, it takes the steps from
the environment of the user's processes that have a hidden parent.

**Test.** `tests/cases/launch/hidepid_warning_signal_ends_daemons.sh`.
