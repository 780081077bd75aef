# Watch without job takes requeue for end

**Found by** an independent tester (a model), on e07e751.

**Symptom.** Without `JOB`, outside the allocation and with manually started node servers, `watch` of an mpirun job exits with status 0 after a requeue.

**Cause.** Nothing that the command reads names the Slurm job.

**Fix.** None was attempted.

**Test.** `tests/cases/missed_hangs/watch_without_job_takes_requeue_for_end.sh`, an expected failure.
