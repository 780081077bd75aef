# Watch forgets job requeued between queries

**Found by** a run of the tests under load, on 49c658f.

**Symptom.** `watch` exited with status 0 after a requeue, if its first `squeue` had failed.

**Cause.** If the requeue preceded the second query, the job was not running, so its ID was taken for another launcher's
number.

**Fix.** An ID that the ranks have as `slurm_job` is dropped only if that job has ended.

**Test.** `tests/cases/missed_hangs/watch_forgets_job_requeued_between_queries.sh`.
