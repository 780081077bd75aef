# Watch misses failure after full budget

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** One `ENOMEM` ended the thread that reads `events`, and `watch` missed a `SIGKILL`.

**Cause.** Only `ETIMEDOUT` was repeated.

**Fix.** `is_transient_failure` decides for every call of `watch`, which repeats it.

**Test.** `tests/cases/first_failure/watch_misses_failure_after_full_budget.sh`.
