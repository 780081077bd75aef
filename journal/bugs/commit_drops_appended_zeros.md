# Commit drops appended zeros

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A commit dropped a record of zeros that a job had appended.

**Cause.** Zeros counted as a hole that another member's commit had yet to fill.

**Fix.** All members save the appended bytes before any commits. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/commit_drops_appended_zeros.sh`.
