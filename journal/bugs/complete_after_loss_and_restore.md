# Complete after loss and restore

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Results were `complete` without a node that had joined between a loss and a restore.

**Cause:** The record had the lost roster's summary, so its names were ignored.

**Fix:** The names of a record always count, and the summary covers the present and the awaited nodes.

**Test:** `tests/cases/roster/complete_after_loss_and_restore.sh`
