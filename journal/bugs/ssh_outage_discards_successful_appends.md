# Ssh outage discards successful appends

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** An outage of an `ssh://` mount dropped 100 successful appends to a group.

**Cause.** They awaited a commit that never came.

**Fix.** Appends are written through. A node commits the few that wait if it loses the descriptor. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/ssh_outage_discards_successful_appends.sh`.
