# Upload to one node after report read

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** On the mount, a write after a read of the report failed for one node's file of `upload/`.

**Cause:** Only groups recorded how a report moves the file position.

**Fix:** Each file that has reports and uses offsets records it.

**Test:** `tests/cases/file_writes/upload_to_one_node_after_report_read.sh`
