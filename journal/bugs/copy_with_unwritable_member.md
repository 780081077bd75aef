# Copy with unwritable member

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** As copy_with_read_only_member, with a larger file.

**Cause:** The same.

**Fix:** The same.

**Test:** `tests/cases/file_writes/copy_with_unwritable_member.sh`
