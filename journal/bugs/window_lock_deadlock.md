# Window lock deadlock

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The deadlock was `progressing`.

**Cause.** The lock's retries change shared memory, which counted as bulk traffic.

**Fix.** While a rank waits for such a lock, traffic proves no progress. The verdict is `undetermined`.

**Test.** `tests/cases/missed_hangs/window_lock_deadlock.sh`.
