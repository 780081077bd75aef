# Replacement after power loss

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The image had the old file.

**Cause:** The directory was not synced after the rename.

**Fix:** It is synced after a rename or a creation; a failure makes the member `unknown`. Cost: one more `fsync`.

**Test:** `tests/cases/file_writes/replacement_after_power_loss.sh`
