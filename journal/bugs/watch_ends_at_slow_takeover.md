# Watch ends at slow takeover

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** `watch` exited with 1 during a slow takeover.

**Cause.** A timeout of the listing of jobs was fatal.

**Fix.** `is_transient_failure` decides for every call of `watch`, which repeats it.

**Test.** `tests/cases/first_failure/watch_ends_at_slow_takeover.sh`.
