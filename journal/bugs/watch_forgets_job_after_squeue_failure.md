# Watch forgets job after squeue failure

**Found by** an independent tester (a model), on e07e751.

**Symptom.** `watch` took a requeue for the job's end if its first `squeue` had failed. In a session of `--slurm-job`, it outlasted a job that never had ranks.

**Cause.** A failed query discarded the Slurm job's ID, and the session's job was loaded only at the first rank.

**Fix.** Only Slurm's answer discards the ID. Before the first rank, the session's job counts.

**Test.** `tests/cases/missed_hangs/watch_forgets_job_after_squeue_failure.sh`, `tests/cases/missed_hangs/watch_outlasts_job_without_ranks.sh`.
