# Gathered copy lost at power loss

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** A copy that `tgfs cp --gather` had confirmed was gone after a power loss.

**Cause.** Nothing was synced.

**Fix.** It syncs each file before its rename, and each changed directory at the end.

**Test.** `tests/cases/name_changes/gathered_copy_lost_at_power_loss.sh`.
