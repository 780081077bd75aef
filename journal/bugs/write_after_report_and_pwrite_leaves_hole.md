# Write after report and pwrite leaves hole

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After a read of a report and a `pwrite`, the next `write` left a hole.

**Cause:** The `pwrite` replaced the translation of the file position, which it does not move.

**Fix:** It leaves the translation as it is.

**Test:** `tests/cases/file_writes/write_after_report_and_pwrite_leaves_hole.sh`
