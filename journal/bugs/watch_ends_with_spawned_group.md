# Watch ends with spawned group

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `watch` without `JOB` exited with status 0 at the end of spawned workers, and missed their manager's hang.

**Cause.** It kept to the largest group.

**Fix.** It goes on with another group of the same launcher.

**Test.** `tests/cases/missed_hangs/watch_ends_with_spawned_group.sh`.
