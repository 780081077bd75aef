# Watch of job id outlasts job without ranks

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `watch` never ended if its Slurm job was cancelled before the first step, with `JOB` or with node servers
that ssh had started.

**Cause.** It asked Slurm only without `JOB`, and only while nodes were unreachable.

**Fix.** It asks about the session's Slurm job while it awaits the first rank.

**Test.** `tests/cases/missed_hangs/watch_of_job_id_outlasts_job_without_ranks.sh`,
`tests/cases/missed_hangs/watch_through_ssh_outlasts_job_without_ranks.sh`.
