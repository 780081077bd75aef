# Recovery after end of slurm step

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** If no node server answers, `up` discards the session. `down` then exits with 0 and leaves the job stopped.

**Cause.** `tgfs/launch/session_start.cpp` takes EHOSTUNREACH for the absence of an earlier session.

**Fix.** A recovery without an answer keeps the state and fails. With the same host options, it starts new node servers
in the old session. Only the end of the Slurm job lets `up` end the session by itself. Cost: a plain `up` after the loss
of all hosts needs a `down` first.

**Test.** `tests/cases/recovery/recovery_after_end_of_slurm_step.sh`.
