# A recovery forgot a second claim

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With the other claimant's node silent, a write reached an ambiguous rank after the front end's restart.

**Cause:** `JobHistory` was only in memory.

**Fix:** The roster's snapshot has the claims and sizes of the latest 16 jobs. An open that changes them starts a save, and
does not wait for it.

**Test:** `tests/cases/selection/recovery_forgets_second_claim.sh`.
