# Watch in batch script outlives job

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The watch and its front end stayed on the node.

**Cause.** The node servers end with the job, and EHOSTUNREACH was retried without a limit.

**Fix.** While no rank answers, the watch asks Slurm. It exits with status 0 after the end of the job, and with status 1
after a requeue.

**Test.** `tests/cases/missed_hangs/watch_in_batch_script_outlives_job.sh`.
