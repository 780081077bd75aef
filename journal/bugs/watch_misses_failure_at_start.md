# Watch misses failure at start

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** `watch` exited silently with 0 after a rank had failed before it found the job.

**Cause.** A rank that was missing at the first open was never mentioned.

**Fix.** It is named, with an unknown status.

**Test.** `tests/cases/first_failure/watch_misses_failure_at_start.sh`.
