# Complete after restore in place

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Results were `complete` without a node after the roster file was replaced under a running front end.

**Cause:** The next update gave the old content the newest version.

**Fix:** A gap in the versions of the updates keeps the version before it.

**Test:** `tests/cases/roster/complete_after_restore_in_place.sh`
