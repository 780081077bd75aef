# A recovery forgot a second claim

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With the other claimant's node silent, a write reached an ambiguous rank after the front end's restart.

**Cause:** `JobHistory` is only in memory.

**Fix:** None yet.

**Test:** `tests/cases/selection/recovery_forgets_second_claim.sh`.
