# Pwrite after report at wrong offset

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It went to the end of the previous write.

**Cause:** FUSE does not distinguish `write` from `pwrite`.

**Fix:** At such an offset, the mount reads the caller's file position in /proc. A `pwrite` exactly at the file
position still counts as sequential.

**Test:** `tests/cases/file_writes/pwrite_after_report_at_wrong_offset.sh`
