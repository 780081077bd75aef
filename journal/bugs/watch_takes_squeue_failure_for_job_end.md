# Watch takes squeue failure for job end

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `watch` exited with status 0 after a requeue while slurmctld was down.

**Cause.** A failed query counted as no requeue.

**Fix.** If Slurm answered at the start, the query is repeated for `--after`, and at least a minute. The status is then 1.

**Test.** `tests/cases/missed_hangs/watch_takes_squeue_failure_for_job_end.sh`.
The tester's case restarted slurmctld. If that loses the epilog's message, the job stays `COMPLETING` for longer than the case waits
(once under load, and 3 of 3 runs with an earlier restart). The test now makes slurmctld unreachable for `watch` alone.
