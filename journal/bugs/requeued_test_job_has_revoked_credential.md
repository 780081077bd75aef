# Requeued test job has revoked credential

**Found by** a CI run, in `tests/cases/missed_hangs/watch_misses_hang_after_requeue.sh`.

**Symptom.** The job did not start again, and `tgfs watch` exited with status 0.

**Cause.** The test was wrong. It let Slurm restart the job in the second of the requeue, so slurmd refused it with "Job
credential revoked". The job was then FAILED, for which status 0 is right. The same happens without tgfs.

**Fix.** `start_requeued_job` in `tests/cases/common.sh` waits for the next second. The checks are unchanged.

**Test.** That case, `up_after_requeue_on_other_nodes.sh` and `up_after_requeue_without_down.sh` use it.
