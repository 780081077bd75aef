# Copy of replaced file is truncated

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A copy of a file that was being replaced had the size of another version.

**Cause:** The size was that of the lookup, not of the open.

**Fix:** As for size_after_write_is_cached.

**Test:** `tests/cases/file_reads/copy_of_replaced_file_is_truncated.sh`
