# A read with `where` erased a second claim

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Once the rejected claimant's node was silent, a write reached the other claimant with status 0.

**Cause:** The open replaced the recorded claims with those of its members.

**Fix:** A rejected claimant's node is recorded too, and an open with `where` erases no claim.

**Test:** `tests/cases/selection/where_erases_second_claim.sh`.
