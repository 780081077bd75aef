# Recreated group returns to old members

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A group that was created again on a cut-off primary got its old members back, so a `kill` for rank 0 ended ranks 4-7.

**Cause.** The cut-off primary confirmed changes that its successor could not have.

**Fix.** It refuses them. A front end that takes over without a quorum drops the named groups.

**Test.** `tests/cases/takeover/recreated_group_returns_to_old_members.sh` and
`TakeoverTest.GroupNeverReturnsToEarlierMembersAfterExcessFaults`.
