# Watch of job id ends between steps

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `watch JOB_ID` exits with status 0 between two steps of that Slurm job, and misses the second one's hang.

**Cause.** The ID is an alias of the running step, whose end every node has reported.

**Fix.** None. If it awaited later steps, a batch script that waits for `watch` would never end, and an idle shell that
is the only step during a serial command would be `hung`. The test is an expected failure.

**Test.** `tests/cases/missed_hangs/watch_of_job_id_ends_between_steps.sh`.
