# Watch after group removal

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** It exited with status 0.

**Cause.** Every ENOENT counted as the end of the job.

**Fix.** It is an error if the group no longer exists.

**Test.** `tests/cases/missed_hangs/watch_after_group_removal.sh`.
