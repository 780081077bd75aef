# Watch misses hang after requeue

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** It neither reported nor exited.

**Cause.** The node servers end with the job, and EHOSTUNREACH was retried without a limit.

**Fix.** While no rank answers, the watch asks Slurm. It exits with status 0 after the end of the job, and with status 1
after a requeue.

**Test.** `tests/cases/missed_hangs/watch_misses_hang_after_requeue.sh`.
