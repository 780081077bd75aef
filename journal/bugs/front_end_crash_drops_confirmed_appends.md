# Front end crash drops confirmed appends

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A crash of the front end during a write dropped 1,000 successful appends to a group.

**Cause.** They awaited a commit that never came.

**Fix.** Appends are written through. A node commits the few that wait if it loses the descriptor. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/front_end_crash_drops_confirmed_appends.sh`.
