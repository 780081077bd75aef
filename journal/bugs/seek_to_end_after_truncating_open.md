# Seek to end after truncating open

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After an `O_TRUNC` open of a group, a write after `SEEK_END` overwrote the job's new lines.

**Cause:** The size counted as 0 until the first write.

**Fix:** The nodes are asked once they have confirmed the truncation.

**Test:** `tests/cases/file_writes/seek_to_end_after_truncating_open.sh`
