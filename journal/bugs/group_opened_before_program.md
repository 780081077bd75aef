# Group opened before program

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `stop` stopped the wrapper and was `complete`.

**Cause:** No operation after the open checked the identity again.

**Fix:** Reads and commands check a member that had no communication library at the open. That costs a scan for each
command, and at most ten a second for reads. `resume`, `release` and `renew` always reach the member.

**Test:** `tests/cases/selection/group_opened_before_program.sh`
