# Watch without job takes requeue for end

**Found by** an independent tester (a model), on e07e751, and with a suspended job on fefe657.

**Symptom.** `watch` of an mpirun job exited with status 0 after a requeue: without `JOB` and with manually started node
servers, or if it began while the job was suspended.

**Cause.** Nothing that the command read named the Slurm job, and it took the ID of a suspended job for another
launcher's number.

**Fix.** A rank's `status` has `slurm_job`, and a suspended job counts.

**Test.** `tests/cases/missed_hangs/watch_without_job_takes_requeue_for_end.sh`,
`tests/cases/missed_hangs/watch_of_suspended_job_takes_requeue_for_end.sh`.
