# Fifo beside key blocks up

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs up` did not return.

**Cause:** The record was read without a check of its type or owner.

**Fix:** It is opened with `O_PATH | O_NOFOLLOW`, and read only if it is the user's own regular file.

**Test:** `tests/cases/permissions/fifo_beside_key_blocks_up.sh`
