# Partial after second lost directory

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `unknown_nodes` stayed although every node was up.

**Cause:** The record had the old checksum with the new names.

**Fix:** As for `complete_after_loss_and_restore`.

**Test:** `tests/cases/roster/partial_after_second_lost_directory.sh`
