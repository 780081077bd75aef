# Watch with stale SLURM_JOB_ID

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** In a shell with the `SLURM_JOB_ID` of an ended allocation, `tgfs watch` of a local job exited with status 0
when the node server paused.

**Cause.** The end of that Slurm job counted as the end of the watched job.

**Fix.** The command asks `squeue` at its start, and ignores an allocation that had ended before it saw a job.

**Test.** `tests/cases/missed_hangs/watch_with_stale_slurm_job_id.sh`.
