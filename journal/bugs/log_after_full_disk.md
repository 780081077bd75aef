# Log after full disk

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Events during a full disk were missing from the log file, without a notice.

**Cause:** The writer ignored the error.

**Fix:** Unwritten lines stay pending and are retried each second. Beyond 4 MiB, the existing notice counts them.

**Test:** `tests/cases/file_writes/log_after_full_disk.sh`
