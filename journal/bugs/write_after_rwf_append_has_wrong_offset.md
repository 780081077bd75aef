# Write after rwf append has wrong offset

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** A `write` to a group after one with `RWF_APPEND` went to offset 4100.

**Cause:** The kernel moves the file position to the group's nominal size.

**Fix:** That position is ambiguous, so the write fails.

**Test:** `tests/cases/file_writes/write_after_rwf_append_has_wrong_offset.sh`
