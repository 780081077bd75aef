# Pwrite hides stacks without perf events

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Without perf events, a spinning rank with a blocking socket had no stack if it used `pwrite`, or logged to tmpfs with `2>&1`.

**Cause.** `pwrite` moves no offset, and a shared offset counted twice.

**Fix.** Dirtied pages count too, and each file counts once. A `pwrite` to tmpfs or to pages that are already dirty is still not attributed.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.
