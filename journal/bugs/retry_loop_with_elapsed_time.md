# Retry loop with elapsed time

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The loop was `progressing`.

**Cause.** Only integer clocks were recognized.

**Fix.** In a sleeping loop, a `double` that changes by the time between two samples counts as a counter.

**Test.** `tests/cases/missed_hangs/retry_loop_with_elapsed_time.sh`.
