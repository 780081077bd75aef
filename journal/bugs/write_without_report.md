# Write without report

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It printed only a connection error.

**Cause:** The library forwarded that error.

**Fix:** `tgfs_write` adds that the outcome is unknown.

**Test:** `tests/cases/file_writes/write_without_report.sh`
