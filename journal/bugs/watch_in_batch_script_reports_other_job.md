# Watch in batch script reports other job

**Found by** an independent tester (a model), on fefe657.

**Symptom.** The manual's batch line cancelled a healthy job, because another job of the user was hung.

**Cause.** Both allocations had one session directory, and `watch` took that session's largest job.

**Fix.** Unless the front end has the same `SLURM_JOB_ID`, `watch` without `JOB` ignores other Slurm jobs, and starts a
temporary session in place of one for another job.

**Test.** `tests/cases/false_hung/watch_in_batch_script_reports_other_job.sh`.
